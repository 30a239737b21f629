# Launching a network from its founders' own keys

## The problem

At `7cca5b06` a trial as a new user could not launch a real network. `lab genesis` derives every key from a public seed, and is not in the package. `keys generate` would not run without a genesis.
A builder that was written from the spec worked, in 55 lines, but nothing checked its output: `init --launch` said "Ready" for a council that needed 9 of its 4 members, and for validators with no stake records.
An hour before slot 0, a validator with the wrong genesis and no peers said "Finality is advancing".

## Who signs an entry

| Option | For | Against |
|---|---|---|
| Plain public keys in the network's file | No new format | A mistyped key is a seat that never votes, and whoever edits the file can swap the account |
| A signed `staking.register`, as Cosmos chains collect | The program would check it | Its proof signs the genesis hash, which depends on the entry |
| The voting key and the account both sign | A mistyped account is caught | Both secrets on one machine, or a second round trip to a cold one |
| **The voting key signs the network's name, its own name, the account and an address** | One command, on the node. It is what `validator prove` does later | A wrong account is caught only by its owner, with `genesis show --entry`, or by an SS58 checksum |

The stake is not signed. It is money that the founders create, so it belongs in the file that they all agree on, and they agree by comparing the hash.
Each builds the genesis for itself, since no printout can show that a file holds nothing else. So the bytes depend on no order and no time zone: seats are sorted by stake and then key, and a time without a zone is refused.

The default number of seats is the number of founders. With spare seats, anyone who has the least stake for a third of them can stop a young network.

## Where a genesis is judged

| Option | Verdict |
|---|---|
| In X10, for every node of both clients | No. A chain that has run on a flawed genesis would stop opening |
| Only in `genesis build` | No. People write their own builders |
| **In `build`, `show`, `launch` and `init`, while nothing can have run on it** | Chosen. Once slot 0 has begun a plain `init` only warns, and `run` never asks |

Limits are judged by building a first block with a transfer in it, and not by thresholds, which would have to follow the program's costs. That one trial catches too little fuel for begin, admit or the block, and too few bytes.
It does not try an election. The council and the stakes are read directly, and only under the shipped program: the Rust template keeps other records.

The check reads the loaded store, and not the file. A state can be 40 GB, and accounts come before the stakes that name them, so reading the file would take two passes.
A refusal therefore deletes the database that it has just made, or the corrected genesis would be refused as another chain's.

`genesis launch` exists beside `init --launch` since an Ordo's and a signer's folders must not get a Kestrel database. So Ordo needed no new command.

## What a node says

- **Before the launch.** Keys sign no heartbeat before slot 0. Sending some would have changed the signing rules for the sake of a display, so a node counts its own keys and those that its peers proved in Hello. In a large set that is fewer than are there.
- **A lost seat.** Calling every unseated key unwell would flag each candidate, and each old key after a rotation, for ever. Remembering that a key was seated forgets at a restart.
  The state has the answer: the key was released, and is still its owner's, or its owner offended. It is read off the consensus thread.
- **Own keys.** Making "finality needs this node" a condition would leave every network of one or two machines unhealthy for good. It is a field, `safeToStop`, and makes `no_margin` only once validators are missing.

## The release

A commit inside a jar would make every commit a new build, with a new start-up cache, which takes about half a minute. So the launcher passes it: from Git, from a file that `git archive` fills in, or from the package.

173 of the package's 334 links were dead. The journal and the program's pages now ship. A link to anything else, such as a source file, becomes plain text that names the file.
