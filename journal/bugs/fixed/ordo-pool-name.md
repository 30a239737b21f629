# Ordo's side of two more sources that brought nothing

**Found by** a tester of consensus, at `a0af39e1`, in both clients.

| Bug | Cause in Ordo | Fix | Test |
|---|---|---|---|
| `pool-name-split-never-heals` | A boot name that had led to a peer was not dialled while that peer was connected | In a stall it is dialled every 15 s, at its next address (N5) | `pins.test.ts`, "in a stall, a boot name that has led to one peer leads to the next" |
| `catching-up-node-swallows-route` | Each change of set that a node replayed ended its being stuck | Entering round 1 does not (N13.1) | The last of `arrears.test.ts` |

The first wording let such a dial replace the connection, which starved a slow peer (`redial-starves-slow-peer`). So Ordo ends the new one at its handshake, if it has led to a peer that is connected.
The test is "if it leads to the same peer again, the old connection stays".

**Cost.** In a stall, one handshake every 15 s for each boot name.
