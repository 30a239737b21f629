# `memory-spike`: after an OutOfMemoryError the process could stay up, doing nothing

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** With no heap for 300 ms, 5 nodes of 23 neither worked nor exited, so nothing restarted them. One ignored SIGTERM too.

**Cause.** The error killed the network's thread, and closing waited for that without limit. Or it killed the main thread, and the status page's thread kept the JVM alive.

**Fix.** The JVM runs with `-XX:+ExitOnOutOfMemoryError`. That covers only the heap, so `Lifetime` covers the rest of the kind: a node or signer exits with the cause when any of its threads dies,
and when it has not closed 60 s after a signal, or after a node's failure.

**Cost.** An error that one query could have borne now stops the node. A stop that takes over a minute becomes a crash, which loses nothing that was confirmed.

**Test.** `LifetimeTest` has a process for each of the four ways. The case as it was found passes with the JVM's flag alone.

**A second reader** looked for input that kills a thread. Some 150,000 malformed addresses to dial threw nothing, but [a certificate did](nested-certificate.md).
