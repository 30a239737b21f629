# Repeating a final payment gave "Invalid request", if its receipt was long

**Found by** a tester, at `4ade88f4`.

**How it showed.** With `rpc.answer_kib = 64`, a payout of 256 transfers got its receipt. The same bytes then got -32600, which the guide reads as "no transaction".

**Cause.** An answer that was ready at once was held to the limit, and one that came later was not.

**Fix.** A submission's own answer is never held to it. One transaction's events bound it, as they did for the first call.

**Test.** `GroupTest.aLongAnswerToASubmissionIsGivenAndThoseBehindItAreToldToRepeat`.

**Cost.** One answer can pass a lowered limit, by up to a receipt.
