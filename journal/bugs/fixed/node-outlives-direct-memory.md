# `node-outlives-direct-memory`: three faults in how the JVM was used

**Found by** a review of `7cca5b06`.

**Direct memory.** `ExitOnOutOfMemoryError` sees only errors that the JVM itself raises. This one is thrown by Java code, and Netty's event loops catch it, close the connection and go on.
Now each place where a caught error ends up (`Setback`, the log, the listener's handler) gives it to the handler of uncaught errors, which exits.
`-XX:AbortVMOnException` would catch it where it is thrown, but as a crash, and the light client catches that error on purpose.
The limit stays the JVM's default, which is the heap's size. The review proposed a lower one, but the error is now fatal, and the peak under attack has not been measured.

**G1.** `jvm.options` tuned it and did not select it, so one core got the serial collector. `-XX:+UseG1GC` would make the JVM refuse any `KESTREL_OPTS` that names another, as scenario files do.
`-XX:+AlwaysActAsServerClassMachine` changes only the default.

**Long critical calls.** No collection can start while libsodium hashes a heap array, and those could have 1 MiB. Now they have at most 8 KiB, and a longer one is copied out of the heap for an ordinary call.

**Tests.** `LifetimeTest`, `MainTest.theCollectorIsG1UnlessAnotherIsNamed`, and `SodiumTest`, which checks the digests and not the pause.
