//! Balances and nonces, stored as wallets expect them.

use crate::{host, keys, scale::Reader};

pub type AccountId = [u8; 32];

const MIN_BALANCE: u128 = 1_000_000_000;

/// Changes stay in memory until `save`.
pub struct Account {
    id: AccountId,
    pub nonce: u32,
    free: u128,
    /// What is reserved, and fields that this program does not use.
    rest: &'static [u8],
}

impl Account {
    pub fn load(id: AccountId) -> Account {
        Account::stored(id).unwrap_or_else(|| {
            let reaped = host::get(&keys::REAPED_NONCE.of(&id));
            let nonce = reaped.and_then(|bytes| Reader(bytes).u32()).unwrap_or(0);
            Account {
                id,
                nonce,
                free: 0,
                rest: &[0; 48],
            }
        })
    }

    fn stored(id: AccountId) -> Option<Account> {
        let mut info = Reader(host::get(&keys::ACCOUNT.of(&id))?);
        let nonce = info.u32()?;
        info.take(12)?;
        let free = u128::from_le_bytes(info.array()?);
        Some(Account {
            id,
            nonce,
            free,
            rest: info.0,
        })
    }

    pub fn debit(&mut self, amount: u128) -> Option<()> {
        self.free = self
            .free
            .checked_sub(amount)
            .filter(|left| *left >= MIN_BALANCE)?;
        Some(())
    }

    pub fn save(&self) {
        let counts = [self.nonce, 0, 1, 0].map(u32::to_le_bytes).concat();
        let info = [&counts[..], &self.free.to_le_bytes(), self.rest].concat();
        host::set(&keys::ACCOUNT.of(&self.id), &info);
    }
}

pub fn transfer(from: AccountId, to: AccountId, amount: u128) -> Option<()> {
    let mut payer = Account::load(from);
    payer.debit(amount)?;
    payer.save();
    let mut payee = Account::load(to);
    payee.free += amount;
    (payee.free >= MIN_BALANCE).then(|| payee.save())
}
