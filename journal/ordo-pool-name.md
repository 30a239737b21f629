# Ordo's side of two more sources that brought nothing

**Found by** a tester of consensus, at `a0af39e1`, in both clients.

| Bug | Cause in Ordo | Fix | Test |
|---|---|---|---|
| `pool-name-split-never-heals` | A boot name that had led to a peer was not dialled while that peer was connected | In a stall it is dialled every 15 s, at its next address, unless that peer has blocks to give (N5) | `pins.test.ts`, "in a stall, a boot name that has led to one peer leads to the next" |
| `catching-up-node-swallows-route` | Each change of set that a node replayed ended its being stuck | Entering round 1 does not (N13.1) | The last of `arrears.test.ts` |

**Cost.** In a stall, a name with one address has its connection replaced every 15 s.
