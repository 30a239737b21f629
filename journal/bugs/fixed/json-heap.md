# Nested JSON ran a node out of memory

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Clients at 120 addresses sent 400 batches of 2 MiB, padded with nested lists. A Kestrel with 5 GB of heap ran out of it, and exited.

**The cause.** A batch stays parsed while its calls take turns, and that takes up to 50 times its text. The backlog counted only the text. A dropped client's batch was not counted at all, and was kept until its next turn.

**The fix.** One pass over the text counts its values before it is parsed. Over 131,072 it is refused, and a half-answered batch is charged 96 bytes for each. A waiting request is charged 128 bytes besides its text.
What a closed connection had waiting, or half answered, is let go at once.

**The cost.** That pass, and the limit, which no request of 2 MiB reaches unless its keys are under 7 bytes long. The backlog of 64 MiB now holds about 70 half-answered batches of 1,000 small calls, and beyond that the fullest client is dropped.

**The tests.** `RpcServerTest.aRequestOfTooManyValuesIsRefusedBeforeItIsParsed` and `aHalfAnsweredBatchIsChargedForItsParsedFormAndNotOnlyItsText`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.

## In Ordo

Ordo charged a request for its text, but parsed up to 16 MiB in one step and kept the tree while the batch took turns.
It now counts brackets, commas and colons first. Over 262,144 it refuses the request unparsed, and otherwise charges 64 bytes for each before it parses.
A full batch of 4,096 calls may thus have 64 items a call. The test is "a request that would be huge once parsed is refused unparsed" in `ordo/test/rpc.test.ts`.

A second reader read Ordo's count of items for a way round it, and found none. Nothing was run beyond its test.
