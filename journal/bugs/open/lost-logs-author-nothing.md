# `lost-logs-author-nothing`: if every running validator has just lost its log, nobody authors for 16 slots (open)

**Found by** reading, before `5d4a5efb`.

**Why no cure is safe.** In one world the lost log had sealed none of the coming slots. In the other it had sealed one, by a clock that was ahead, for peers that are out of reach. The key has the same inputs in both, so it waits until no such slot is left (S14).
A shorter wait would only bear smaller faults of the clocks. The chain goes on by itself afterwards.

**Test.** `TakeoverTest.aKeyThatHasJustLostItsLogAuthorsIfNobodyElseDoes` is expected to fail.
