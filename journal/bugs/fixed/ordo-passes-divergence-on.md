# Ordo passes a divergence on

**Problem.** A node whose peers had all diverged took the network for stalled (`divergence-hidden-behind-kestrel`). The spec's cure is D3.2, D3.3 and a question to every peer in N10. This is Ordo's side.

- The headers above one that does not pass are never live, and there may be any number. Ordo writes each to its store as it follows them down. A valid justification covers them, so no stranger can fill the disk that way.
- Ordo fetches far blocks forwards, by number, and a diverged peer has none by number above its head. So once F has stood still for 5U, it follows such a peer's proof down by hash, through at most 32 MiB of headers.
- A block that upgrades with no mark (X2) is executed, and its result is thrown away until the block is backed. Nothing is stored, so a restart needs no record to go on withholding it.

**Tests.** In `trust.test.ts`, every kind of divergence must now also reach a second node behind the first, after the first has restarted. Two more tests there cover the unmarked upgrade and the report of D3.3.

**Cost.** In a stall, one small request in each U. An unmarked upgrade is executed twice.

## Two more sources that brought nothing

Ordo also follows the cures for `skip-stops-at-sentries` (N7's gathered round) and `stuck-node-swallows-route` (N13.1). It finds the gathered round anew in each lap of its peers, and does not remember it.
The last two tests of `routes.test.ts` show them.
