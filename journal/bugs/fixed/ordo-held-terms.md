# Ordo's side of held terms, shown backers and the pass at a banned ghost

Each of these bugs has an entry of its own, with the rule that mends it. This says how Ordo follows the rule.

| Bug | Ordo's test |
|---|---|
| [`replaced-machines-back-each-other`](replaced-machines-back-each-other.md) | The last of `lease.test.ts`, and the vector |
| [`deaf-nodes-halt-pairs-for-good`](deaf-nodes-halt-pairs-for-good.md) | `pairing.test.ts`, "a draft past the lease follows its backers", and the last of `showing.test.ts` |
| [`returning-node-bans-prevoted-block`](../open/returning-node-bans-prevoted-block.md) | `pairing.test.ts`, "a key passes its precommit once the ghost is banned" |
| `voting-while-passing` | `pairing.test.ts`, "a key is not called voting while it only passes" |

## Held terms, which were undone

For [`old-folders-halt-the-chain`](../open/old-folders-halt-the-chain.md), an old log was to inherit its mirror's term while no process held that. Ordo did so in `0c591d1f`.
A tester of signing then had a key seal twice, by moving the mirror, and by taking the standby back a release. `0f5d5a24` closed those two ways. A third had no cure, so all of it was removed.
"Does so with a log from before its last admission", in `network.test.ts`, is again expected to fail.

The rule needed a lock for each key and term that ends with the process, and lasts while it is frozen. Node has no file locks.

| Option | Verdict |
|---|---|
| An empty LevelDB for each term, as for the folder of logs | Not built. Each is several files and syncs, and a process may have hundreds of keys |
| A listening socket in the mirror's folder | Not built. Its path may have only 107 bytes, and taking over a dead one is not atomic |
| `fs-native-extensions` 1.6.0 | Tried. Every command ended with SIGSEGV under Node 20 |
| **Its version 1.5.1** | Chosen. It is one call, and needs no compiler |

## What reading the rules found

- The first wording of G4 let a key pass for an estimate that the ghost did not reach. No quorum of prevotes stands behind such a vote, so the condition was put back.
- A trace is copied with its mirror. An old data folder beside a later copy of the mirror therefore inherits on another machine. We wrongly took that for no worse than restoring both from one moment, and let it pass.
