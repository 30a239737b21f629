# The on-chain program

The program had three jobs: be a ledger that polkadot.js can use, let transactions reach every corner
of the trie and the sandbox, and stay predictable enough for a separately written model to check
every balance. These are the choices where those pulled apart. They were settled by argument; the
measurements are in [fuel-prices](fuel-prices.md).

**The fee follows the limit, and nothing is refunded.** Refunding unused fuel is fairer, but `end`
would write every sender's account again, and a model would have to know fuel to know a balance. So
each call has a fixed limit with slack, and only `compute` lets the sender choose. Fuel still reaches
the root, through the events.

**A reaped account keeps its nonce.** Polkadot forgets it and relies on mortal transactions, so an
immortal one can be replayed once the account is funded again. Starting a new account's nonce at the
block number would also stop that, but then a wallet cannot sign for an account before it exists. A
4-byte tombstone costs one more read when an account is created, and is never collected unless the
account returns.

**The program's version is not signed.** With Polkadot's `CheckSpecVersion`, an upgrade voids every
pooled transaction, which at 300 a second is thousands of lost payments. The transaction version is
signed instead. The price: a transaction signed under one fee may pay the next version's.

**Events travel in the dispatch's output.** Appending them to one key would make every transaction
write that key, and need another host function. `end` writes them once. A batch holds at most 16
calls so that its events fit the 4,096 bytes that a dispatch may return.

**The trie sorts the stakers.** One stored list would make each bond rewrite up to 48 KB and need a cap
on candidates. A key of inverted, big-endian stake makes a bond three writes, and an election at most
1,000 `next_key` calls however many have bonded. A new order of the same members is not announced,
because each announcement's justification is kept for ever.

**`clearPrefix` is the one call with an outcome that depends on its neighbours.** `next_key` charges
for each key that it skips because the block removed it, whoever owned it. No limit covers the worst
case of about 15,000 skips without taking half a block, so the limit covers 1,000, and says so.

**Two recursive functions, not one.** With one frame size the deepest call that fits leaves a gap, and
a host that wrote ≥ for > would pass. Frames of 39 and 41 reach 16,384 and 16,385 exactly. For the same
reason `memory` names the allocator's final top, not a size.

**The migration is triggered by the old value's presence,** not by a version number, so test chains
can go from version 1 to 2 and back as often as they like.

## What went wrong

- The first build had its heap at byte 33,228. Naming a custom AssemblyScript runtime turns on a 32 KiB
  shadow stack for strings, and `--stackSize 0` means "the default". Half of the only page was gone.
  The stub runtime with `__alloc` pointed at the host's allocator puts the heap at byte 460.
- polkadot.js takes the event type from `EventRecord`'s type parameters, not its fields, and fails
  with "cannot read properties of undefined" without them. The program's tests now do all their
  encoding through the metadata, so a wrong description fails a test.

## Do the outside checks bite?

The smoldot and limit tests in `checks/clients` found no bug in either node, which proves
little. So they were run once against each of 14 bugs planted in Ordo, and caught 10: all four in the
trie's shape, the three limits off by one, key order, a kept allocator and kept writes of a failed call.
They miss two stale caches after a reorg, strict signatures and unpriced skips, none of which they
exercise; the vectors and differential runs are for those.
