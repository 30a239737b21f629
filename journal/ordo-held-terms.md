# Ordo's side of held terms, shown backers and the pass at a banned ghost

Each of these bugs has an entry of its own, with the rule that mends it. This says how Ordo follows the rule.

| Bug | Ordo's test |
|---|---|
| [`old-folders-halt-the-chain`](old-folders-halt-the-chain.md) | `folder.test.ts`, "a folder from before the last admission inherits its term", and the three after it. `network.test.ts` has it on real nodes |
| [`replaced-machines-back-each-other`](replaced-machines-back-each-other.md) | The last of `lease.test.ts`, and the vector |
| [`deaf-nodes-halt-pairs-for-good`](deaf-nodes-halt-pairs-for-good.md) | `pairing.test.ts`, "a draft past the lease follows its backers", and the last of `showing.test.ts` |
| [`returning-node-bans-prevoted-block`](returning-node-bans-prevoted-block.md) | `pairing.test.ts`, "a key passes its precommit once the ghost is banned" |
| `voting-while-passing` | `pairing.test.ts`, "a key is not called voting while it only passes" |

## The lock

S10.1 needs a lock for each key and term that ends with the process, and lasts while it is frozen. Node has no file locks.

| Option | Verdict |
|---|---|
| An empty LevelDB for each term, as for the folder of logs | Not built. Each is several files and syncs, and a process may have hundreds of keys |
| A listening socket in the mirror's folder | Not built. Its path may have only 107 bytes, and taking over a dead one is not atomic |
| `fs-native-extensions` 1.6.0 | Tried. Every command ended with SIGSEGV under Node 20 |
| **Its version 1.5.1** | Chosen. It is one call, and needs no compiler |

The trace is the contents of the locked file, and not the file. If removing a trace deleted the file, a third process could lock a new one beside the holder.

**Cost.** One dependency, and one open file for each key. Ordo knows the kinds of file system only as Linux numbers them, so elsewhere no log inherits.

## What reading the rules found

- The first wording of G4 let a key pass for an estimate that the ghost did not reach. No quorum of prevotes stands behind such a vote, so the condition was put back.
- A trace is copied with its mirror. An old data folder beside a later copy of the mirror therefore inherits on another machine. That is no worse than restoring both from one moment, which no node can see.
