# Attacks that got through: who was wrong

`false-invalid` [was the attack's own fault](../fixed/false-invalid-blames-woken-node.md), and is mended.

## `ghost-tips`: the CPU

**Found by** a tester of the network, whose short form failed once on crowded cores. Both Kestrels answered some honest payments with 4006.

**Cause.** It came again at the first try, with the three nodes and the attacker on one core, beside another network. 18 of 307 payments got 4006, eight of them from the Kestrel that is not attacked.
In the short form each end has one peer, the Ordo in the middle, which is therefore its only keeper. That is attacked too, and its finality stood still for about 8 s, which is all of `PATIENCE`.
We infer that its word came too late. 4006 is then the right answer (R5.3), and every payment that was accepted was finalized.

The test stays as it is: `bin/test` gives it four cores. The full form, with `--deep`, was withstood on three.

## `asked-bomb` and `costly-programs`: bounds on time

`asked-bomb` made votes and payments late on shared cores, and was withstood on eight of its own, with the same seed.
`costly-programs` missed its 3 s on four cores of its own too, beside other runs: Kestrel took 3.1 s for branches that cannot be predicted, and Ordo 3.8 s for bad sr25519 signatures. Only speed or new prices of fuel [can cure that](costly-programs-miss-their-bound.md).

## Why none has an expected failure

Each fails by a bound on time, and only on a machine that is slow enough. Such a test would pass on one day and fail on the next, so `bin/test` judges no speed. The same holds for the attacks on the pool that make votes late on a busy machine.

## `empty-blocks` and `idle-sockets`, at `afa24df7c`

With seed 73450, on three cores each, honest payments had a p99 of 10.6 and 10.2 s. Every vote was on time. Only the first shared its cores. One more run of each, to keep the logs, gave 6.9 and 6.8 s, so neither is traced.
