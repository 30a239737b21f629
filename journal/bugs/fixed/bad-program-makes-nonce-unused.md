# `bad-program-makes-nonce-unused`: no nonce was taken for the nonce 0

**Found by** a tester of the operator's tools, at `5d4a5efb`.

**How it showed.** Under a program whose `Tessera_nonce` aborts, Kestrel called a used nonce unused, and gave 0 as the next.

**Cause.** A failed call was read as 0.

**Fix.** Both methods answer -32603, as Ordo did, and the spec now says so. A watch then ends with `dropped`, and not `invalid`.

**Cost.** None.

**Test.** `RpcMethodsTest.aProgramThatGivesNoNonceDoesNotMakeOneLookUnused`.
