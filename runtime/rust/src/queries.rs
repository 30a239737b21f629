//! What wallets ask through `state_call` before they send, in the shapes that they expect.

use crate::{accounts::Account, check, split};

const CONTEXT_BYTES: usize = 68;
const HASH_BYTES: usize = 32;

pub fn account_nonce(input: &[u8]) -> Vec<u8> {
    let account = Account::load(split(input).1.array().unwrap());
    account.nonce.to_le_bytes().to_vec()
}

/// The transaction lies between a byte for its source and a block's hash, which are not needed.
pub fn validity(input: &[u8]) -> Vec<u8> {
    let (context, rest) = input.split_at(CONTEXT_BYTES);
    let invalid = match check(&[context, &rest[1..rest.len() - HASH_BYTES]].concat()) {
        // No priority and no tags. It holds for one block, and may be passed on.
        Ok(_) => return [&[0; 11][..], &1u64.to_le_bytes(), &[1]].concat(),
        // Polkadot's `InvalidTransaction`.
        Err("fee") => 1,
        Err("stale") => 3,
        Err("signature") => 4,
        Err(_) => 0,
    };
    vec![1, 0, invalid]
}
