# What a review and the fault scenarios found in Ordo

Ordo passed its vectors and its own network tests before any of this. All were Ordo's faults, except
that D1 was silent on the first, and F10 on the last in the table.

## By the scenarios

| Scenario | Fault | Fix |
|---|---|---|
| `divergence-stall` | A patched node kept the bad blocks that it had accepted, and the stall never ended | A verdict is stored with a hash of the code that gave it. Above F, other code executes the block again. Forgetting at every start was simpler, but would replay a whole long stall |
| `bad-disk` | LevelDB gave back flipped bits, and Ordo used them | Trie entries are checked against their hashes. Other records, and the signing log, carry a checksum. A record that must exist is never reported as absent |
| `bad-disk` | LevelDB skipped a damaged part of its log and applied the rest | Each batch replaces a numbered key, so a hole leaves two. A lost end looks like a crash, and is only reported |
| `bad-disk` | A full disk gave a stack trace that named no file | One line, with the file and the cause |
| `hostile-peers` | 100 RPC clients that never read took 1,416 MB | Each had a bound, but not all together. Now clients share one budget and peers another, and the greediest go first |
| A test of moving a key | A node that started some rounds behind its own log dropped those votes as too far ahead. Nobody else had the last one, so two validators stalled for good | A round with a logged vote is never dropped |

## Late votes under every attack at once

Each attack of `hostile-peers` alone did no harm, but together they made Ordo's votes late. The guess
was a saturated thread. One run each, 1 s slots, on a machine with three times more work than cores:

| Change, each on top of the last | Votes on time, at two Ordo victims | At two Kestrel victims |
|---|---|---|
| RPC, the pool, answers and costly strangers share half of the thread | 50%, 49% | 87%, 92% |
| State ranges are proved in slices, and clients take turns | 23%, 23%; again 50%, 56% | 70%, 80%; again 85%, 86% |
| Only the syncs of the signing log are awaited | 95%, 85% | 88%, 92% |

With the thread half idle the votes were still late. Saving a vote awaited 13 file operations, each
of which cost a whole turn of a busy event loop: 100 to 550 ms in all. Three waits take a median of 33 ms.
The last change was not measured alone, and none of these runs reached the scenario's bound of 95%.
The whole scenario then passed with seeds 301 to 303.

## By reading

The order of S3's syncs, S9 and F11 held. What did not was mostly the cost of a hostile peer. ZIP-215
makes a refusal about 25 times dearer than an acceptance, since only the slow check may refuse.

- A peer that named another's address in its Hello stopped that address from being dialled.
- 1,024 headers with made-up parents shut out every announced block.
- A header with a future slot could bring a body past the bound on waiting bodies.
- Bad seals, odd peer proofs and bad transactions could each hold the thread, or the pool, for seconds.
- Made-up short ids could hide everyone's offers, and unasked Peers could wash out the address book.
- Requests for witnesses stopped the thread, and delayed everyone's requests for blocks.
- A new data folder's own directory entry was not synced.

## A second reading

No way to a wrong answer or a second signature was found. These could stop a node or its votes, and each now has a test:

- A peer's 32 MiB answer, asked for or not, could hold 31 million one-byte items, and all were decoded.
- Justifications that waited for their targets counted toward no budget.
- Waiting headers were bounded in number, though one can take 40 KB, and every vote saved all that votes named.
- One RPC call could ask for `:code` 10,000 times, and a batch held the thread to its end.
- A peer that reconnected got its limits anew. Now all who join in one slot share one allowance.

The test of clients that never read could not fail: it pinged, and the WebSocket library itself drops a
client with 60 unread pongs. It now sends requests.

`hostile-peers` was then run three times, on a shared machine with a load average of 20 to 50. The first two
had a profiler on Ordo's victims. With one run each, the gain in votes may be noise.

| | Votes on time, Ordo's victims | Kestrel's | Latency p99 under all attacks, s | Ordo's peak, MB |
|---|---|---|---|---|
| Before | 98.7%, 98.0% | 98.2%, 98.2% | 13.6 | 994 |
| Strangers' reads, writes and handshakes join RPC and the pool in one share of time | 98.7%, 96.9% | 97.1%, 99.8% | 21.9 | 599 |
| Two shares; light RPC clients go first; transactions are offered less often (`c163e24`) | 99.1%, 98.5% | 100%, 100% | 2.0 | 691 |

The wrong guess was that strangers took the thread. The largest part went to small writes to peers, and
one queue for everyone only let the attackers starve honest clients.

`crash-loop` failed once, at `9dd0ca9` with seed 18140 and a load average of 84: finality was back after 13.3 s, against 13.
Ordo's 13 nodes, one short of a quorum, were listening within 3.5 s. The first Kestrel was after 7 s, and had
20 blocks to catch up. New peers then took 2 to 5 s to connect, and the logs do not say which side was slow. Ordo
could have been: time spent waiting for a core counted against the strangers' share. That rest is now capped.
The same seed then took 6.9 s, but at a load average near 50, so the cause is not proved.

## Those changes, read by someone else

Again no way to a wrong answer or a second signature was found. Three bounds were wrong, and each now has a test:

- An HTTP client could send many requests at once and read nothing. Answers behind the first unread one
  wait outside the socket, so no budget counted them.
- Silence was counted from the last whole message read. A non-member whose bytes waited for the
  strangers' share, or who was part way through a long answer, could be dropped for Ordo's own delay.
- Long unwanted answers, which are dropped unread, kept open a connection that never said Hello.

With the deadline for reading removed, alone or with the budget, the new test of clients that never read
fails. With both removed, the version that pinged still passes.

The test that reconnecting renews nothing failed on a loaded machine, and the fault was the test's. Its
closing request, in lane 0, overtook its offers, in lane 1. On two cores beside two busy loops it failed
6 runs of 6. Now that it waits for the offers to leave it passes 6 of 6, and fails if each
connection gets its own allowance.

## Left

- S3 asks for all that is held of the blocks that votes name. Of a block that still waits, Ordo saves
  the header and not the body. It has not voted for such a block, and fetches it again.
- LevelDB does not at once sync the directory entry of a new log file. Ordo relies on the file system
  to do that when the file is synced, as ext4 does.

Three more were left then, and are now [priced by origin](ordo-prices.md): a flood in a peer's first slot,
a member's rival blocks, and a flood of Hellos.
