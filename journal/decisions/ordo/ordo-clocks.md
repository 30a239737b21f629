# Reading the clock rules cold

The spec used to call a block fresh if its slot began more than two seconds after the process did. A
node that started with a slow clock therefore took old blocks for fresh ones, and could vote twice.
The new rules (B1, S2 to S9, N12) replace that test with a random challenge that must come back in a
block. Ordo was written from that text alone. This entry says what the reading found.

## What the text got wrong

- **An early block could take another author's slot.** Early blocks used to wait outside the tree. Now
  they are live, so that votes for them count, and B7 still told an author to stand down for any ready
  block of its slot. A backup had only to send its block ahead of time. B7 now ignores early blocks.
- **A node could stop asking too soon.** N12 had it ask until it held a fresh block. If that block lost
  to a fork, the node would answer "catching up" for ever. It now asks while its head is not fresh.
- **Three things happened "at once", in no order:** dropping heartbeats, setting the chain clock and
  contesting a key. Two nodes could differ within one batch. They are now part of F9's first rule.

## Choices in Ordo

- **Freshness is a flag, set when a block becomes live.** The other way is to search a block's ancestors
  at each question, which also covers a Folded that arrives after its block. But it needs echoes below
  F, and a node that misses one block is given another a slot later.
- **The head is chosen again only when a window opens or the head becomes early.** The tree remembers
  the next window of a valid early block, so a tick usually costs two comparisons.
- **The network counts its waits in slots of the timer.** They were counted in slots of the wall clock,
  and a jump back of an hour would have stopped resending votes and transactions for that hour.
- **The folder that states a launch is renamed before it is deleted.** Deleting it file by file would let
  a node that is starting claim a key whose file had just gone.

## What the vectors showed

The outcomes in `restarts.jsonl` and `clocks.jsonl` were written by hand before Ordo ran them. Two of
71 failed, and both were mistakes in the story. One left out a wait of 4T. The other gave the node a fresh
block sealed with its own key, which rightly contested that key.

## A stall that the reading found

Wrong clocks may take a chain ahead, and the chain may then stall. A member that restarts once true time
has passed F's slot was not led, while those that kept running still were. Their heartbeats were not near
each other's, so the stall lasted until true time overtook the chain clock. The cure that came to mind
here, following heartbeats even when not led, would have let f + 1 wrong clocks drag everyone. B1 took
a better one: a node is led only while F is ahead of its wall clock, which a restart does not change.
