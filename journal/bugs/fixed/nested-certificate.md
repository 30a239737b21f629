# `nested-certificate`: one handshake from a stranger ended a signer

**Found by** looking for input that kills a thread, since that now [ends the process](memory-spike.md). It is of rank 1: it needs no key, and stops all the keys of a pair.

**How it showed.** A caller's certificate held a string nested 7,900 deep, in 32 kB. The signer printed a `StackOverflowError`, and exited.

**Cause.** The JDK parses such a string by recursion, before the caller has proved anything. The thread that serves a caller caught only exceptions.

**Fix.** `SignerChannel` takes that error for a refused certificate, at both ends, since a node parses whatever answers at its signer's address. On the port for peers Netty already catches it: a node that was shown the same certificate went on.

**Cost.** None.

**Test.** `SignerChannelTest.aCertificateThatOverflowsTheStackIsRefusedLikeAnyOther`.
