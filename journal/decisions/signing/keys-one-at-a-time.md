# Keys that come and go while a process runs

**The problem.** A study of users at `7cca5b06` ran 100 keys on one node. Each customer who came or went stopped all the others: `keys generate` refused while the node ran, an imported key was not loaded, and `history export` retired all keys or none. A start took 11 to 12 s, and so did `validator prove`.

The danger is that every rule against signing twice counts from the start of a *process*. What is fresh, which slots are new, and which blocks have been read for claims are all as old as the process. A key that is simply put in the table inherits them, though its last holder may have voted since.

## On a node (S11.1)

| Option | Outcome |
|---|---|
| Restart the node, but faster | Every key is then silent until its claim is final, and seals nothing for six slots. A node with a third of the keys stalls the chain |
| A key that comes never resumes, and waits for its claim | Simplest. But in a set of four with one down, the move itself stops finality, and then nothing would bring the key back |
| Draw a new challenge for the whole process, as a pair's node does for a new run | The claims of keys that are still silent bear the old run, so in a stall no roll would be fresh for them. Giving those a new run as well loses their withdrawals (S15.1) |
| **A challenge and a run for each change** | Chosen. A block has the latest *generation* that its chain echoes, in place of one bit, and a key needs its own generation. No other key's state is touched |

The change is one more kind of write in `WriteSequencer`. F cannot move during it, so the thread that signs reads the finalized chain up to exactly the block from which the engine reads on. Reading first and then telling the engine would have left the blocks between unread, or needed a retry that a node catching up could lose for ever.
The price is that the other keys wait for that write. So it reads at most 1,024 headers, and a key that needs more comes untrusted.

**Proofs.** A peer learns a node's keys only from Hello, and the old code closed every connection to show new ones. That would cost the other keys a redial at each change. Now a connection is made again only if it misleads the peer about whether this is a member's node, and one in each T. A second Hello would need a new feature in both clients.

**The mirror** names its files by the list of keys, and takes over only files of the same list. Adding 100 keys would have left 100 files, each read at every snapshot. The list now only grows while a process runs, and each snapshot deletes the file that it supersedes.

## On a signer (G14)

A new run is safe with any node, but silences all the keys. Two things stood in the way of keeping the run.

- The node's freshness is older than the key. So the key stays *unchecked* until it is admitted, a state that G13.1 had already. If finality stalls meanwhile, the signer gives that node a new run, and the key resumes.
- Blocks above F were read without the key, and may count a twin's greater claim. So the node reads them again.

We first tried to do all that in the signer, by calling the log untrusted and remembering the values of past Reads. No bound on that memory is safe against authors who fill their echoes, so the node does it, and says that it can. A node that does not gets a new run *of its own*, and its partner's keys go on voting.

## The commands

| Option | Outcome |
|---|---|
| Methods at `rpc.operator_listen` | Any user of the machine can call those, and a forged history could get a key slashed. The signer has no RPC server, on purpose |
| A Unix socket in the data folder | Needs no token, but its path may have only about 100 bytes |
| A signal that reloads the folder | Gives no answer, and an export must give a history |
| **A port on loopback, with a token in the data folder** | Chosen. One class serves both processes. The lock on the log says whether a process runs, so one command works either way |

`keys remove` copies the key, retires it, writes the history, and deletes the key, in that order, and may be repeated from any point.

## Opening 100 keys

All of the 11 s was PBKDF2, at 600,000 iterations for each file's own salt. Files under one password gain nothing from different salts, since a guess that opens one opens all. They now share one, and each is still a file that OpenSSL and 0.2.0 read. Fewer iterations would have weakened them, and one file for all keys would have been a new format.

On three cores of the quiet benchmark machine, with `7cca5b06` and `94a3fbb6` in turn, three times each:

| With 100 keys | `7cca5b06` | Now | Aim |
|---|---|---|---|
| A start | 8.63, 8.99, 9.77 s | 1.48, 1.60, 1.50 s | 3 s: met |
| `prove` | 8.30, 8.55, 8.29 s | 1.16, 1.18, 0.97 s | 1 s: missed |

Each change's own gain is in local figures, on three cores of a machine with a load of over 50. The study's were on other shared cores, and the two were not alternated.

| With 100 keys | Seconds |
|---|---|
| A start, in the study | 11 to 12 |
| With one salt, eight starts | 1.43 to 1.84. With one key, 1.39 to 1.58 |
| `prove`, in the study | 11 |
| Opening only its key, and reading only that command's options | 1.34 to 1.43 |
| And with the start-up cache of `run` | 0.94 to 0.98 |

A class archive made for `prove` alone gave 1.05 s against 1.19, and lower compile thresholds nothing. What is left is the JVM's start and one stretching.

**Loading the signing libraries during the stretching** gained about 0.06 s in eight alternating local runs, which is within their spread. On the benchmark machine `afa24df7` then took 0.99 to 1.04 s in nine runs, with a median of 1.01, so the aim is still missed.
Of a local 1.1 s, the JVM and its cache take 0.2, the stretching 0.26, and picocli about 0.3. Picocli's classes are not in the start-up cache, probably because their format is too old for it.

## What went wrong, and what found it

- A key whose log an import changed was first left out of one Keys, for every node. One that had just been given a new run took that short list for good. A tester met it on real processes. The simulator had not, since all its nodes make the offer.
- Ordo's author saw that a node which reconnects in the same run forgets which keys are new. The signer gives such a node a new run.
- A key that was removed, and imported again with no history, stayed retired, and the guide had no way out. The tester met that too. It now comes back untrusted.
- The first test that a pair's new key does not resume passed without the rule, since the key was fenced for another reason.

## Tests

`LiveKeysTest` fails each disk of both machines at each operation of a move, with a mirror each and with a shared one. `KeysThatComeTest`, `PairClaimsTest` and `ClaimDeskTest` have the rules, and `KeyChangesTest` whole nodes. With 15 of the rules taken out at once, the tests of 14 failed, and the last is the one above.
The simulator's fault `key-changes` starts most processes without their keys, so every other fault also falls on a key that comes. 120 runs with pairs, in which keys came 1,958 times, broke no promise.
A tester who wrote none of it made 85 moves on real processes, over 51 sets, with kills, stalls, a shared mirror, a sentry and stale histories. Nothing signed twice, and no other key stopped.

A real Prometheus beside three moves fired `KestrelMissesBlocks`, since a moved key's new series has misses and few blocks. That alert now waits an hour, and `KestrelMissesVotes` is by key and must outlast its window.
