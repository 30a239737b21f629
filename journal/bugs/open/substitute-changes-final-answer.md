# `substitute-changes-final-answer`: a final block's metadata changes

**Found by** a tester of the operator's tools, at `5d4a5efb`. **It is open.**

**How it showed.** On a halted chain, operators named a substitute from the last block, n, which was final. `state_getRuntimeVersion` and `state_getMetadata` at n then gave the substitute's.

**Cause.** A block's program is the one that runs its children (X2.2), and those methods describe it.

**Why it is not mended.** Two demands meet at n, and no answer meets both.

1. Before the operators chose, every node gave the stored program's metadata at n. To keep P24, it must go on doing so.
2. Stock clients decode block n + 1, and its events, by the metadata at n. The substitute wrote those, so only its metadata reads them rightly.

Meeting the first would have indexers misread a block with no sign of it, whenever the two programs' layouts differ. An empty block n + 1 would not help, since its inherent and events are still the substitute's. So the second is kept.
State, bodies and proofs at n do not change. Where the chain still makes blocks, a `from` ahead of the head meets both.

The only other way is to make the two answers equal, by refusing a substitute whose version or metadata differs from the stored program's. That cannot be a rule either.
A node that replays the chain cannot tell whether n was final when the operators chose, so the rule would bind every substitute, and a chain that has used one would no longer replay. Judged by each node's own F, it would have some validators refuse what others run, in the middle of a halt.
Operators who build their substitute with the same two sections do keep both answers.

**A second reader** tried two more ways, on paper. Answering by the stored program at n, and serving block n + 1 in its layouts, would need a translation between two arbitrary programs, and the proofs would no longer match.
Refusing these questions at a block until its child is final would keep P24, but no wallet could then start on a halted chain, or ask about the newest final block of a sound one.

**A third reader** found that the argument holds for the metadata and the version, and that it had left out two things.

- Queries at n, such as a fee's quote by `state_call`, change too, even if the two sections are the same. The same two demands meet there: wallets on a halted chain ask at n, and it is the substitute that will charge them.
- A block n + 1 that no program runs would let the substitute begin above what is final. But its state would still hold the events of n, which indexers would count twice, and only the program knows where those are. It would also be a new kind of block, which every earlier node rejects.

**Test.** `RpcMethodsTest.aSubstituteChangesNoAnswerAboutTheFinalBlockOnWhichItBegins` is expected to fail.
