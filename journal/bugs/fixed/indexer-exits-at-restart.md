# `indexer-exits-at-restart`: Subsquid exited at error 4001

**Found by** the tests of stock clients, and listed since. Rank 2.

**How it showed.** Its node restarted, and answered 4001 until it had caught up. The indexer exited.

**Cause.** Subsquid tries a call again only if the error's message has certain words.

**Fix.** The message ends with "retry the request as if it had timed out". So does that of the 4005 for a block that a stalled node may lack. That of 4003 is "block not found", which Subsquid takes for a reorg.

**Not chosen.** HTTP status 503 does nothing for a WebSocket, and breaks clients that read only a 200. Holding every call would hide from other clients that the node is catching up.

**Cost.** A client that compares those messages whole, and not the codes, must change.

**Test.** `RpcMethodsTest.aNodeThatIsCatchingUpSaysSoInWordsOnWhichSubsquidTriesAgain`.
