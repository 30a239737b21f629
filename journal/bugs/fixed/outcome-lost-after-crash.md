# `outcome-lost-after-crash`: a failed payment "may well have succeeded"

**Found by** a study of users at `7cca5b06`. A payment overdrew its account, and 300 blocks later `validator submit` said that it "may well have succeeded".

**Cause.** A node keeps a block's events only as long as its state. The wording was meant to stop a second signature, and guessed in order to do so.
The command had a second fault: one that had just signed deleted its saved copy on this outcome, so nothing was left to ask an archive with.

**Fix.** It says that the transaction is final, that its outcome is unknown, and why. It keeps the file, and prints the line that is safe to repeat.
Every command that signs or submits goes through `Submission`, so this covers all of `validator` and `council`, whether the events are pruned, unreadable or out of reach.
The two light clients were read for the same fault. Both already fail with "the events give it no outcome".

**Considered.** Guessing from the balance at a later block is wrong as soon as the account has other traffic.
Under a program that writes no events, the command still exits with 0, and says that the program does not tell. Nobody could ever learn more, and an error would make such a chain's commands unusable in scripts.

**Cured later.** Events now [last as long as bodies](../../decisions/users/receipts.md), and the command asks for the receipt. The wording above remains for an Ordo, and for a Kestrel that never executed the block.

**Test.** `SubmissionTest.onceItsEventsArePrunedNothingIsGuessedOfItsOutcome`, and `aReceiptGivesTheOutcomeAfterItsStateIsPrunedAndUnderAnyProgram`.
