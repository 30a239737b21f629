//! Storage keys. They are the shipped program's, so this one can take over its state.

use crate::{accounts::AccountId, host};

const SYSTEM: u128 = 0x26aa394eea5630e07c48ae0c9558cef7;
const BALANCES: u128 = 0xc2261276cc9d1f8598ea4b6a74b15c2f;
const UPGRADE: u128 = 0x82ee77b80d303881dd76a679995fd15d;

/// The twox128 of each half of its name.
pub struct Item(u128, u128);

pub const ACCOUNT: Item = Item(SYSTEM, 0xb99d880ec681799c0cf30e8886371da9);
pub const REAPED_NONCE: Item = Item(SYSTEM, 0x8b0c1418943b169d04c986128d8bfaf6);
pub const BLOCK_HASH: Item = Item(SYSTEM, 0xa44704b568d21667356a5a050c118746);
pub const EVENTS: Item = Item(SYSTEM, 0x80d41e5e16056765bc8461851072c9d7);
pub const MORE_EVENTS: Item = Item(SYSTEM, 0xc874b96bc7ecce46de790548f9f07438);
pub const EVENT_PAGES: Item = Item(SYSTEM, 0xaaa7fcb6c02c3d37ee5ab9865a10f118);
pub const TOTAL_ISSUANCE: Item = Item(BALANCES, 0x57c875e4cff74148e4628f264b974c80);
pub const CENSUS: Item = Item(BALANCES, 0x8d5044619a583f7d0983dab56f3bfa6d);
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
