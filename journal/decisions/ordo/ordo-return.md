# What a crashed Ordo does before it votes

This page describes Ordo's source. Kestrel's developers should not read it.

**The problem.** A validator that comes back under load should vote soon, and cost its peers little. Every figure here is from three cores of a machine with a load of 60 to 90.

## The profile

An Ordo with 150 keys, beside a Kestrel with 450, was down for 2 s at 500 payments a second. With a profiler on, its keys voted 17 s after its start. This is its first 9 s, before [signatures were checked in batches](ordo-batches.md).

| Thread | Busy, s | Of that |
|---|---|---|
| The node's | 8.3 | Votes' signatures 20%, **reading the last blocks for claims (S13.3) 13%, writing mirrors 10%,** peers' copies 5%, loading modules about 7% |
| Executing | 5.2 | Signatures 27%, LevelDB 8% |
| Votes | 2.7 | Signatures 62%. The members' tables were not built yet |

The batches take care of the signatures. The two in bold grow with the square of the keys.

## What changed

1. Claims are compared by their digits, where each comparison decoded both.
2. The mirrors' folder is listed once for all keys, where each key listed it.
3. A key hashes once for each base and run in an echo. For 150 keys and the 180 claims of one returning process, that takes 9 and 10 ms of CPU a block, in two runs, and took 115 and 88.
   It came from a profile of Kestrel, and also serves the peers of a node that returns.

A lone node with 150 keys was killed and started nine times, by the three builds in turn. Each start has more old claims to read than the last. The figures are ms of the node's thread until its ports were open.

| Build | First | Second | Third |
|---|---|---|---|
| Before | 1,227 | 1,866 | 2,161 |
| Claims by their digits | 1,292 | 1,231 | 1,634 |
| And one listing | 965 | 1,023 | 1,655 |

The first run was repeated once at `9434bf5b3`, with all of these and the batches, and with no profiler. Its keys voted after 9.3 s: 3.4 until its ports were open, 3.7 to catch up, and 2.0 of waits. The two runs cannot be compared closely.

## What is left

With one key those are nothing, and a start takes 0.6 to 0.7 s of the thread. Most of that is Node loading some 200 modules. Node 20 keeps no compiled code between runs, and a bundler would be a new tool for perhaps 0.3 s, so we left it.
The rest of a return is importing what was missed, and the waits of S6.2 and S8, which are rules of signing.

`excess/restart.toml` at its own rate, and `comeback.toml`, were not run with Ordo.
