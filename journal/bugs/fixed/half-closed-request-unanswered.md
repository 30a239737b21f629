# `half-closed-request-unanswered`: a client that shuts its sending side gets no answer

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** Kestrel answered 0 of 20 such requests.

**Cause.** The server closed at the end of input.

**Fix.** At the end of input an HTTP connection stays open until each request that came whole is answered. A WebSocket still closes at once.

**Cost.** A client that has gone looks the same, so it keeps its place until its request is answered.

**Test.** `HttpTurnsTest.aClientThatShutsItsSendingSideIsAnswered`, and the one after it.

## In Ordo

Ordo answered only a request that it could answer at once, since Node's server ends a connection with its input. It now keeps it until the last answer has gone. `ordo/test/rpc.test.ts` has the case.
