# `half-closed-request-unanswered`: a client that shuts its sending side gets no answer

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** Kestrel answered 0 of 20 such requests.

**Cause.** The server closes at the end of input.

**It is open,** with no attempt.

**Test.** `HttpTurnsTest.aClientThatShutsItsSendingSideIsAnswered` is expected to fail.
