# Payments that ran got "Invalid request", if their batch's receipts were too long

**Found by** a tester, at `4ade88f4`.

**How it showed.** With `rpc.answer_kib = 4096`, 44 of a batch's 90 calls of `tessera_submitAndWait` got -32600, and all 44 had run.

**Cause.** A result that did not fit the batch got the same error as a call that was never made.

**Fix.** A submission that is past the limit gets 4006, which says that it may have run. So does one that was never made, since the same bytes may have been sent before.

**Tests.** `GroupTest.aSubmissionWhoseLateAnswerHasNoRoomIsToldToRepeat` and `aLongAnswerToASubmissionIsGivenAndThoseBehindItAreToldToRepeat`.

**Cost.** None.
