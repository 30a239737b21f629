//! Storage keys. They are the shipped program's, so this one can take over its state.

use crate::{accounts::AccountId, host};

const SYSTEM: u128 = 0x26aa394eea5630e07c48ae0c9558cef7;
const UPGRADE: u128 = 0x82ee77b80d303881dd76a679995fd15d;

/// The twox128 of each half of its name.
pub struct Item(u128, u128);

pub const ACCOUNT: Item = Item(SYSTEM, 0xb99d880ec681799c0cf30e8886371da9);
pub const REAPED_NONCE: Item = Item(SYSTEM, 0x8b0c1418943b169d04c986128d8bfaf6);
pub const BLOCK_HASH: Item = Item(SYSTEM, 0xa44704b568d21667356a5a050c118746);
pub const EVENTS: Item = Item(SYSTEM, 0x80d41e5e16056765bc8461851072c9d7);
pub const COUNCIL: Item = Item(UPGRADE, 0xaebd463ed9925c488c112434d61debc0);
pub const NOTICE: Item = Item(UPGRADE, 0xdcee47eef65f1bc00ab7a84865da4026);
pub const APPROVALS: Item = Item(UPGRADE, 0x3c9c1284130706f5aea0c8b3d4c54d89);
pub const UPGRADE_AT: Item = Item(UPGRADE, 0x8fd67ef5ae5bdb5ba4cc9d6b38da65dc);
pub const CHUNKS: Item = Item(UPGRADE, 0x737485130cb0c317722077c82dfd0ea9);

impl Item {
    pub fn key(&self) -> Vec<u8> {
        self.with(&[])
    }

    pub fn with(&self, suffix: &[u8]) -> Vec<u8> {
        [&self.0.to_be_bytes(), &self.1.to_be_bytes(), suffix].concat()
    }

    pub fn of(&self, id: &AccountId) -> Vec<u8> {
        self.with(&[&host::blake2_128(id)[..], id].concat())
    }
}
