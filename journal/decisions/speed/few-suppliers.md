# Votes come from six peers, not from all

**Problem.** We counted what a validator with 24 peers receives in a 6 s slot, in a mixed network of 25 processes: about 700 messages, of which 420 were votes.
Each member was wanted from three peers, but the 600 members were spread over all peers. So every peer had something to send at every push, for as long as a round lasted.
On real hosts with slots of 400 ms, a validator sent 2,100 packets a second, with or without load.

## Options

Simulation: `bin/lab sim scale --validators 200 --rate 0 --slots 10`, one seed, with the constants of `VoteSources` and `VoteGossip` varied. Traffic is what one validator receives in a slot.

| Each member is wanted from | Relayed every | Slot start to finality, p50 / p99 | All messages | Votes, kB |
|---|---|---|---|---|
| 3 of all peers, as before | 40 ms | 335 / 378 ms | 347 | 116 |
| 3 of 6 suppliers | 40 ms | 383 / 436 ms | 244 | 106 |
| **3 of 6 suppliers** | **20 ms** | **336 / 389 ms** | **274** | **112** |
| All of 4 suppliers | 20 ms | 353 / 401 ms | 268 | 130 |

Fewer suppliers make paths longer, and the shorter pause pays for that. Four suppliers are those that have been first, and two are drawn by lot for four slots.
The last row needs no merit for each member, and is the simplest. We kept the third for its bytes, which count twelve times over with short slots.

The simulated rounds are short, since all nodes import alike. In the real mixed network a round lasts a second, and vote messages fell from about 420 a slot to 180.
We meant to simulate 600, but gave up on six such runs, which were still connecting after minutes on busy cores.

## With it

None of these was timed alone.

- **A supplier that sat out a round is replaced.** With only six, a few that have lost power hide many votes, and silence on a connection counts only after 8T.
- **A bitmap of a finished round may wait for 2T** (N7), if the peer has finalized its block and moved on. With short slots it is then never sent.

## Spreading a block

In the real network a Kestrel's block reached an Ordo in the next region 85 ms later than light would, at the median. Most peers got a bare header, and paid a round trip for its entries.

| | Simulated ms until a validator holds the block, p50 / p99 / most | To finality, p50 |
|---|---|---|
| The author gives entries to 8 members unasked | 98 / 182 / 358 | 402 |
| **To 16** | 98 / 175 / 209 | 402 |
| To 8, and a node asks up to three announcers, 10 ms apart (`f5ac82c2`) | 102 / 171 / 183 | 403 |

That is 150 validators at 100 tx/s, one seed. With 16, the real 85 ms became 44, in one run each. We removed the third, since it moved finality by nothing for 6% more bytes of announcements.

## Not built

- **Checking votes of several connections in one batch.** `verify` takes 5 ms of a validator's 150 a second with 6 s slots, and 42 of 420 with 500 ms. That is 17 µs for a signature, against 10 in a full batch, so the most to gain was 4%, for a wait at every hop.
- **Sending a node's own votes to fewer peers.** They are two packets a slot for each peer, and they are what carries a vote into every region in one trip.
