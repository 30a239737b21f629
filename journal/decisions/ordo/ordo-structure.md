# Ordo's import cycles, its generators and its policy

*2027-01-08*

**Problem.** A reference node should be readable from the bottom up. Counting imports of types, Ordo had eight cycles, the largest of 21 files: each part of the node named the whole node's type, and the node named each part.
The generators of the spec's vectors were among Ordo's tests and used its code, so whoever worked on Kestrel could neither read them nor add a vector.

## The cycles

| Option | Why not |
|---|---|
| Count only imports of values | There were no such cycles, and the files would still have to be read together |
| Give each part all that it uses as arguments | Up to nine for a part, and every test's stand-in would change |
| A **core** that knows of no part, which the node extends | Chosen |

A part that needs another names just that one. The node states the little that it needs of pairing and copies as interfaces, and a key sees consensus through `View`. `imports.test.ts` refuses any cycle.

## The generators

They are now a package of their own, `spec/generators/`, with other libraries for hashing and signing than Ordo's. The vectors came out the same to the byte.
One file needs a real execution, for the hashes of the shipped program's blocks. It now asks a conformance target.

Ordo's tests reach the package through a symbolic link. A `file:` dependency was rejected, since some versions of npm copy one and others link it, and a copy would go stale.
A first try used Polkadot's library in both packages. The two copies then warned of each other in every test.

## The policy

We looked for policy to drop, and **dropped none**: each piece that the protocol does not demand was added for an attack or a target that is still run. This is by reading the journal. No piece was taken out to see whether its attack still gets through.

| Policy | Needed by |
|---|---|
| Places by address and subnet | `take-places` |
| Dialling when ignored | The case `surrounded` |
| Budgets for rivals, headers and lost blocks | `rival-blocks`, `rivals-with-children`, `future-chain`, and F10 |
| Eviction by gaps and by a sender's weight | `small-spam`, `pool-squat`, `ghost-tips` |
| A second queue for higher tips | [Tips that were passed over](ordo-prices.md) |
| A block's last places | [Fees in a flood](../execution/fees-in-a-flood.md) |
| A keeper's backlog | [`flood-starves-copies`](../../bugs/fixed/flood-starves-copies.md), [`unkept-pins-shares`](../../bugs/fixed/unkept-pins-shares.md) |
| Shedding load | [Overload](ordo-overload.md) |
| Each peer's pace | [The slow link](ordo-slow-link.md) |
| The newest of a short queue go last | [The p99 after a short block](../speed/short-queues.md). Its gain has not been measured alone, so it is the first to try without |
