# Ordo is written in TypeScript

Ordo plays the client that the network already runs, and it is the oracle in differential tests. An
oracle is worth only as much as its mistakes differ from Kestrel's.

## Options

- **Java.** One toolchain, but the same libraries and habits, and nothing except discipline to keep
  a class from being shared. Not tried.
- **TypeScript on Node.** Code cannot be shared even by accident, and every layer under it differs:
  V8 against our own compiler, LevelDB against RocksDB, other cryptography. The outside clients that
  we test with already need Node.

We chose TypeScript, written separately from Kestrel and from the spec alone. Kestrel, the product,
stays all Java.

## Is it fast enough to be 65% of the voters?

**Early experiments**, on Node 20:

| Work | Native | In JavaScript |
| --- | --- | --- |
| Verify a signature | 52 µs | 1,349 µs |
| Hash 532 bytes | 1.0 µs | 25.5 µs |

A metered transfer on a fresh V8 instance took 71-86 µs, with hashing and signatures stubbed. So it is,
provided that the cryptography is native. Node and Netty also completed mutual TLS 1.3 with Ed25519
certificates, each as client and as server.

## Evidence that a different engine matters

**Early experiment:** we ran 1,140 memory accesses at the edge of bounds on V8 and on a Java
WebAssembly library. The library's interpreter got 32 wrong: it let the address wrap, and wrote where
it should have trapped. Two nodes built on that interpreter would have agreed with each other.

## The price

A second toolchain, and a weak spot. The exact ZIP-215 verifier that we found for Node is pure
JavaScript, so a block of 2,000 signatures crafted to need it would take about 2.8 s on one thread
(calculated). We accept that in a reference node.
