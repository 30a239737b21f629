# What building the stake into Kestrel found

The rules for stake and prices were written, and the program unit-tested, before any node had run them. This is what running them changed.

## The toll could have ended replaying

Kestrel records a call ahead of time, and [replays it](replaying-calls.md) if storage gives the same answers. The toll on depth (H5) makes fuel
depend on the shape of the parent's trie, which a recording made in the pool does not know. We saw three ways:

1. Record each path's length as one more answer. A recording then fails whenever a neighbour is inserted above a deep key.
2. Refuse to replay wherever there is a toll, as we already did for the skips of `next_key`.
3. Leave tolls and skips out of the recording, and add them during the replay.

The third is exact because a program cannot see its fuel (P7): if the sum fits the limit, the call would have gone the same way, and if not, it is run for real.
We chose it, and deleted the special case for skips. A read gets the path's length from the walk that finds the value. We did not time old against new.

The first text of H5 had a fault, which the authors of both nodes found separately within a minute. It charged for "the first key that is not absent now",
so a host had to scan any number of cleared keys, unpaid. It now names the first key that is not skipped.

## Sixteen free nodes were too many

An attack stored 2 million items so that 12,000 each lay under ten full branches of their own, and rewrote them in one block. No toll was due, and Kestrel wrote 104 MB, against 4.1 MB for a block of transfers.
A flat surcharge on each write would have moved the attack deeper, where a node costs only two tolls. So the program clears a key seven times before it writes it, which multiplies the toll too.
The attack then wrote 4.9 times what transfers do. The price is that a put uses about 700,000 more fuel, so a block of nothing but puts is full before it has 2,000.
Hashing users' keys would have cost no fuel, but would have lost their order, which `clearFrom` needs. We did not build that.

## The differential runs lost shapes of the trie

User keys now follow their length, so none is a prefix of another, and under the real program almost no branch has a value. A run now upgrades a fork to a small program
that stores any pair, and counts the shapes in the proofs. A test requires all five kinds of node with all four forms of partial key.

The nodes agreed on every new rule at the first run. That showed less than it seemed to:

- The planted bug `sr25519-no-marker` survived two rounds, because random damage seldom hits one bit of 512. The generator now flips that bit on purpose.
- Batches were meant to fail midway, by unbonding with no stake. That now succeeds, and the case had gone without any test noticing. The test now names it.

Rotation and slashing use up keys, and a target is given its seeds once. So they are played on forks that are then left, and the main chain's seats change by bonding and silence alone.

## A checkpoint must carry its own end

The plan was to compare the checkpoint's age with the lock. Both halves were wrong. A joining node has no state that it trusts to read the lock from, and a forged state can claim any.
And a checkpoint names the block that announced a set, which may be a year old on a chain whose set has not changed. What matters is when the set was last known to be serving.
So the trusted node prints its finalized slot plus the lock, and `join` refuses from that slot on.

## sr25519 is a transcript over two libraries

We knew of no maintained Java library for it. The group comes from the library that already checks odd Ed25519 signatures, and Keccak from BouncyCastle; only Merlin's framing is ours.
A check took 180 to 320 µs once warm, and 3.6 ns for each further byte, on a loaded machine. At 300,000 fuel that needs no native code.

## Scenarios must wait for seats

A set used to change within an epoch of a bond. It now takes one to three, depending on the key. A step that bonds therefore lasts until the key is seated, and the two scenarios
that need a change at a certain moment wait for the election and count from there. The first version waited for a step's keys one after another,
and missed an offender that was seated, slashed and ejected in the meantime.
