//! Signed transactions, in the layout that stock wallets make.

use crate::{accounts::AccountId, host, keys, scale::Reader, Call, Context, TRANSACTION_VERSION};

/// How many blocks' hashes are kept, and so the longest era.
pub const MAX_PERIOD: u32 = 4096;

enum Signature {
    Ed25519([u8; 64]),
    Sr25519([u8; 64]),
    Ecdsa([u8; 65]),
}

impl Signature {
    fn read(input: &mut Reader) -> Option<Self> {
        match input.array()? {
            [0] => input.array().map(Signature::Ed25519),
            [1] => input.array().map(Signature::Sr25519),
            [2] => input.array().map(Signature::Ecdsa),
            _ => None,
        }
    }

    fn is_of(&self, text: &[u8], sender: &AccountId) -> bool {
        match self {
            Signature::Ed25519(bytes) => host::is_ed25519(bytes, text, sender),
            Signature::Sr25519(bytes) => host::is_sr25519(bytes, text, sender),
            Signature::Ecdsa(bytes) => host::is_ecdsa(bytes, text, sender),
        }
    }
}

pub struct Transaction<'a> {
    pub sender: AccountId,
    pub nonce: u32,
    pub tip: u64,
    pub call: Call<'a>,
    pub length: usize,
    signature: Signature,
    /// The period and the phase.
    era: Option<(u32, u32)>,
    /// The bytes of the call, and those of the era, the nonce and the tip.
    signed: [&'a [u8]; 2],
}

impl<'a> Transaction<'a> {
    pub fn read(input: &mut Reader<'a>) -> Option<Self> {
        let length = input.0.len();
        let mut body = Reader(input.bytes()?);
        body.expect(&[0x84, 0])?;
        let (sender, signature) = (body.array()?, Signature::read(&mut body)?);
        let rest = body.0;
        let era = read_era(&mut body)?;
        let nonce = body.compact()?.try_into().ok()?;
        let tip = body.compact()?.try_into().ok()?;
        let signed = [body.0, &rest[..rest.len() - body.0.len()]];
        let call = Call::read(&mut body).filter(|_| body.0.is_empty())?;
        Some(Self {
            sender,
            nonce,
            tip,
            call,
            length,
            signature,
            era,
            signed,
        })
    }

    /// The last block that can hold it, if its signature is good in this one.
    pub fn lifetime(&self, context: &Context) -> Option<Option<u32>> {
        let (birth_hash, last_block) = match self.era {
            None => (&context.genesis[..], None),
            Some((period, phase)) => {
                let birth = context.number - context.number.checked_sub(phase)? % period;
                let hash = if birth + 1 == context.number {
                    &context.parent[..]
                } else {
                    host::get(&keys::BLOCK_HASH.with(&birth.to_le_bytes()))?
                };
                (hash, Some(birth + period - 1))
            }
        };
        let [call, extra] = self.signed;
        let version = TRANSACTION_VERSION.to_le_bytes();
        let mut text = [call, extra, &version, &context.genesis, birth_hash].concat();
        if text.len() > 256 {
            text = host::blake2_256(&text).to_vec();
        }
        let is_signed = self.signature.is_of(&text, &self.sender);
        is_signed.then_some(last_block)
    }
}

fn read_era(input: &mut Reader) -> Option<Option<(u32, u32)>> {
    let [low] = input.array()?;
    if low == 0 {
        return Some(None);
    }
    let [high] = input.array()?;
    let era = u32::from(u16::from_le_bytes([low, high]));
    let (period, phase) = (2 << (era % 16), era / 16);
    ((4..=MAX_PERIOD).contains(&period) && phase < period).then_some(Some((period, phase)))
}
