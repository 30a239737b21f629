# `junk-cuts-pipeline`: Ordo closed a connection before it had answered the requests on it

**Found by** a tester of the fixes to payments, as a lead. If junk followed pipelined requests, Ordo left some unanswered in 13 of 30 tries, and Kestrel in none.

**Cause.** Node's HTTP server destroys a connection as soon as its parser fails, and Ordo answers requests later, in their address's turn.
The same happened after half a request, and after too long a header or body. The answer to a WebSocket's handshake, 101 or 403, also overtook the earlier answers.

**Fix.** All of those wait until each whole request before them is answered (`rpc/pipelines.ts`). Too long a body now gets 413 in its place in the order, where it got no answer.

**Test.** `rpc.test.ts`, "requests are answered first, though one waits", has seven such endings. All seven failed before.

**Cost.** What a client sends after its junk is read and dropped until those answers have gone. That counts towards the clients' budget of memory.
