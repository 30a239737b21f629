//! Upgrades. A program without them can be replaced only by a substitute.

use crate::{accounts::AccountId, host, keys, scale::Reader};

const NEXT_CODE: &[u8] = b":code:next";
pub const MAX_CHUNKS: u8 = 16;
pub const CHUNK_SIZE: usize = 262_144;

fn sitting() -> Option<(u32, impl Iterator<Item = AccountId>)> {
    let mut council = Reader(host::get(&keys::COUNCIL.key())?);
    let threshold = council.u32()?;
    council.compact()?;
    Some((threshold, std::iter::from_fn(move || council.array())))
}

fn number_at(item: keys::Item) -> Option<u32> {
    Reader(host::get(&item.key())?).u32()
}

pub fn approve(sender: AccountId, proposal: &host::Hash) -> Option<()> {
    sitting()?.1.find(|member| *member == sender)?;
    host::set(&keys::APPROVALS.of(&sender), proposal);
    Some(())
}

/// The host undoes the writes of a call that fails (spec X4).
pub fn schedule(sender: AccountId, code: &[u8], at: u32, number: u32) -> Option<()> {
    let proposal = host::blake2_256(code);
    approve(sender, &proposal)?;
    let (threshold, members) = sitting()?;
    let mut approvals = 0;
    for member in members {
        let key = keys::APPROVALS.of(&member);
        approvals += u32::from(host::get(&key) == Some(&proposal));
        host::clear(&key);
    }
    host::set_code(NEXT_CODE, code)?;
    host::set(&keys::UPGRADE_AT.key(), &at.to_le_bytes());
    let notice = number_at(keys::NOTICE).unwrap_or(0).max(1);
    (approvals >= threshold && at.checked_sub(number)? >= notice).then_some(())
}

/// A chunk is stored with its length, as the call has it.
pub fn upload(sender: AccountId, index: u8, encoded: &[u8]) -> Option<()> {
    sitting()?.1.find(|member| *member == sender)?;
    host::set(&keys::CHUNKS.with(&[index]), encoded);
    Some(())
}

/// The first so many bytes of the chunks, all of which it clears.
pub fn take_upload(length: usize) -> Option<Vec<u8>> {
    let mut code = Vec::with_capacity(length);
    for index in 0..MAX_CHUNKS {
        let key = keys::CHUNKS.with(&[index]);
        if code.len() < length {
            code.extend(Reader(host::get(&key)?).bytes()?);
        }
        host::clear(&key);
    }
    (code.len() == length).then_some(code)
}

pub fn enact_if_due(number: u32, has_failed_probation: bool) -> Option<()> {
    number_at(keys::UPGRADE_AT).filter(|at| *at == number)?;
    if !has_failed_probation {
        host::set_code(b":code", host::get(NEXT_CODE)?)?;
    }
    host::clear(NEXT_CODE);
    host::clear(&keys::UPGRADE_AT.key());
    Some(())
}
