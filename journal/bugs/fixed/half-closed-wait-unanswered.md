# `half-closed-wait-unanswered`: a request that had to wait got no answer on a half-closed connection

**Found by** a tester, between `a0af39e1` and `dd0540eb`. This file was written later. No commit has this name, so what follows is the part of [`half-closed-request-unanswered`](half-closed-request-unanswered.md) that fits it.

**Cause.** Both servers ended a connection with its input. Ordo answered only what it could answer at once.

**Fix.** Each keeps the connection until its last answer has gone: Kestrel since `d2b86793`, and Ordo since `af3dcd0d`.

**Test.** `HttpTurnsTest.aClientThatShutsItsSendingSideIsAnswered`, whose reply is held back until the client has shut its side.
