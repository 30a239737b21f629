# What a failed read means

**The problem.** Seven bugs had one cause: a read failed once, and its caller took that for damage or absence, and then deleted or denied something sound.
The store threw three unrelated unchecked types, and each caller guessed which to catch. Outside the store, `IOException` stood for both a bad checksum and a bad moment, and `Files.exists` and `File.getUsableSpace` hid failures altogether.

**The rule** is in S1. A thing is absent only if the system says so, and damaged only if its bytes were read and are wrong. Any other failure changes nothing.

| Where | Gone | Try again | Damaged |
|---|---|---|---|
| For a reader of the store that carries on | `FailedRead.Gone` | `FailedRead.TryAgain` | `FailedRead.Damaged` |
| Within a state | `StateGone` | `LocalFault` | `Damage` |
| A file | `NoSuchFileException` | `IOException` | `DamagedFile` |

| Option | For and against |
|---|---|
| Make `State.get` throw the checked type | The compiler would find every reader. But states are read from compiled programs, tries' cursors and streams, and each would wrap it again. Nearly all of those callers should just fail |
| Only add an unchecked `Damage` | It is the least change, but a new caller could again forget a case |
| **A checked, sealed type where a caller carries on** (chosen) | `Store.events` throws it, and `FailedRead.catching` sorts the rest. `StateGone` is still caught by itself at about 25 places, which only retry at a newer block and discard nothing |
| Let readers pin a state, so that "gone" cannot happen | Not tried. A slow client could then hold up pruning |

**At a start** a failed read stops the node. Retrying inside would need a limit, and a supervisor retries anyway.

**Left as they are.** These carry on after a failed read, and may then write the file anew, since it can be made again: the peers' addresses, the note of the disk's speed, and the set to which a signer holds a node (G12), which has two copies.

**The test.** `checks/bugs/passing-faults.test.ts` fails each open, read, listing and stat of a real node once, for each kind of file and thread, and starts it again whenever it stops. Failing the n-th call for every n would take thousands of starts.
