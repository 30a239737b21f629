//! A small program to start from: payments, and upgrades by the council. See docs/rust.md.

mod accounts;
mod council;
mod events;
mod host;
mod keys;
mod queries;
mod scale;
mod transaction;

use accounts::{Account, AccountId};
use council::{CHUNK_SIZE, MAX_CHUNKS};
use scale::Reader;
use transaction::{Transaction, MAX_PERIOD};

/// Raise this for each upgrade.
const SPEC_VERSION: u32 = 10;
const TRANSACTION_VERSION: u32 = 1;

/// Spec P12. Each name begins with four times its length.
#[repr(C, packed)]
pub struct Version([u8; 13], u32, u32, u32, u8, u32, u8);

#[link_section = "runtime_version"]
pub static VERSION: Version = Version(
    *b"\x1ctessera\x10rust",
    1,
    SPEC_VERSION,
    1,
    0,
    TRANSACTION_VERSION,
    1,
);

pub enum Call<'a> {
    Transfer { to: AccountId, amount: u128 },
    Schedule { code: &'a [u8], at: u32 },
    Approve { proposal: host::Hash },
    Upload { index: u8, encoded: &'a [u8] },
    ScheduleUploaded { length: usize, at: u32 },
}

impl<'a> Call<'a> {
    fn read(input: &mut Reader<'a>) -> Option<Self> {
        match input.array()? {
            [1, 3] => {
                input.expect(&[0])?;
                Some(Call::Transfer {
                    to: input.array()?,
                    amount: input.compact()?,
                })
            }
            [7, 0] => Some(Call::Schedule {
                code: input.bytes()?,
                at: input.u32()?,
            }),
            [7, 1] => Some(Call::Approve {
                proposal: input.array()?,
            }),
            [7, 4] => {
                let [index] = input.array()?;
                let encoded = input.0;
                let fits = input.bytes()?.len() <= CHUNK_SIZE && index < MAX_CHUNKS;
                fits.then_some(Call::Upload { index, encoded })
            }
            [7, 5] => {
                let (length, at) = (input.u32()? as usize, input.u32()?);
                let fits = length <= CHUNK_SIZE * usize::from(MAX_CHUNKS);
                fits.then_some(Call::ScheduleUploaded { length, at })
            }
            _ => None,
        }
    }

    fn fuel(&self) -> u64 {
        match self {
            Call::Schedule { code, .. } => 20_000_000 + 300 * code.len() as u64,
            Call::Upload { encoded, .. } => 4_000_000 + 60 * encoded.len() as u64,
            Call::ScheduleUploaded { length, .. } => 36_000_000 + 120 * *length as u64,
            _ => 2_000_000,
        }
    }

    fn run(&self, sender: AccountId, context: &Context) -> Option<()> {
        match *self {
            Call::Transfer { to, amount } => accounts::transfer(sender, to, amount),
            Call::Schedule { code, at } => council::schedule(sender, code, at, context.number),
            Call::Approve { proposal } => council::approve(sender, &proposal),
            Call::Upload { index, encoded } => council::upload(sender, index, encoded),
            Call::ScheduleUploaded { length, at } => {
                council::schedule(sender, &council::take_upload(length)?, at, context.number)
            }
        }
    }
}

/// How most inputs begin (spec X1).
pub struct Context {
    genesis: host::Hash,
    parent: host::Hash,
    number: u32,
}

fn split(input: &[u8]) -> (Context, Reader<'_>) {
    let mut input = Reader(input);
    let (genesis, parent) = (input.array().unwrap(), input.array().unwrap());
    (
        Context {
            genesis,
            parent,
            number: input.u32().unwrap(),
        },
        input,
    )
}

fn begin(input: &[u8]) -> Vec<u8> {
    let Context { parent, number, .. } = split(input).0;
    host::set(&keys::BLOCK_HASH.with(&(number - 1).to_le_bytes()), &parent);
    if let Some(old) = number.checked_sub(MAX_PERIOD + 1) {
        host::clear(&keys::BLOCK_HASH.with(&old.to_le_bytes()));
    }
    // Fees are burned here uncounted. The shipped program counts again if it finds no total.
    host::clear(&keys::TOTAL_ISSUANCE.key());
    host::clear(&keys::CENSUS.key());
    vec![]
}

/// A transaction that may run, now or at a later nonce.
struct Checked<'a> {
    transaction: Transaction<'a>,
    /// With the fee taken.
    payer: Account,
    last_block: Option<u32>,
}

fn check(input: &[u8]) -> Result<Checked<'_>, &'static str> {
    let (context, mut rest) = split(input);
    let transaction = Transaction::read(&mut rest).ok_or("malformed")?;
    let last_block = transaction.lifetime(&context).ok_or("signature")?;
    let mut payer = Account::load(transaction.sender);
    if transaction.nonce < payer.nonce {
        return Err("stale");
    }
    let price = 100_000 * transaction.length as u64 + 100 * transaction.call.fuel();
    payer
        .debit(u128::from(price) + u128::from(transaction.tip))
        .ok_or("fee")?;
    Ok(Checked {
        transaction,
        payer,
        last_block,
    })
}

fn refusal(reason: &str) -> Vec<u8> {
    [&[1, 4 * reason.len() as u8], reason.as_bytes()].concat()
}

fn validate(input: &[u8]) -> Vec<u8> {
    check(input).map_or_else(
        refusal,
        |Checked {
             transaction,
             payer,
             last_block,
         }| {
            let priority = transaction.tip / 4;
            let numbers = [transaction.nonce.into(), payer.nonce.into(), priority];
            let numbers = numbers.into_iter().chain(last_block.map(u64::from));
            let mut output = [&[0], &transaction.sender[..]].concat();
            output.extend(numbers.flat_map(u64::to_le_bytes));
            output
        },
    )
}

fn admit(input: &[u8]) -> Vec<u8> {
    check(input).map_or_else(
        refusal,
        |Checked {
             transaction,
             mut payer,
             ..
         }| {
            if transaction.nonce > payer.nonce {
                return refusal("future");
            }
            payer.nonce += 1;
            payer.save();
            [&[0], &transaction.call.fuel().to_le_bytes()[..], &[0]].concat()
        },
    )
}

fn dispatch(input: &[u8]) -> Vec<u8> {
    let (context, mut rest) = split(input);
    let Transaction { sender, call, .. } = Transaction::read(&mut rest).unwrap();
    vec![call.run(sender, &context).is_none().into()]
}

/// It announces no new set of validators.
fn end(input: &[u8]) -> Vec<u8> {
    let (context, mut rest) = split(input);
    rest.take(8 + 32 + 8);
    events::record_outcomes(&mut rest).unwrap();
    // A byte after the receipts says that new code failed its probation (spec X2.1).
    council::enact_if_due(context.number, !rest.0.is_empty());
    vec![0]
}

fn nonce(input: &[u8]) -> Vec<u8> {
    let account = Account::load(Reader(input).array().unwrap());
    u64::from(account.nonce).to_le_bytes().to_vec()
}

macro_rules! entries {
    ($($name:ident: $run:path),*) => {$(
        /// # Safety
        /// Only the host may call it.
        #[no_mangle]
        pub unsafe extern "C" fn $name(address: *const u8, length: usize) -> u64 {
            host::entry(address, length, $run)
        }
    )*};
}

entries! {
    Tessera_begin: begin,
    Tessera_admit: admit,
    Tessera_dispatch: dispatch,
    Tessera_end: end,
    Tessera_validate: validate,
    Tessera_nonce: nonce,
    AccountNonceApi_account_nonce: queries::account_nonce,
    TaggedTransactionQueue_validate_transaction: queries::validity
}
