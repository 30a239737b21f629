# Borrowing public formats

This project writes the spec and both nodes. If all three share a mistake, comparing the nodes will
never show it. We needed judges that we did not write.

## Options

- **Formats of our own.** They could be simpler, but only our own code could read them. Not tried.
- **The Polkadot family's formats, unchanged.** More to get right, above all the trie's node encoding
  and the runtime metadata, but existing software can then check us.

We chose the second, for the encoding (SCALE), the hash, the trie and its proofs, headers,
transactions, addresses, metadata, votes, justifications and RPC names. The spec still spells out every
byte that consensus depends on.

## Early experiments

We first checked that the outside software would really accept a chain that is not Substrate.

- Unmodified polkadot.js sent a transfer to a mock node and followed it to finality, events included.
  It needed 14 RPC methods and 5.8 KB of metadata.
- smoldot ran a 3,347-byte AssemblyScript program, and a transfer used 2,198 units of fuel there, as
  it did on V8 and on the JVM engines. It computed the root of 1,000 keys in 46 ms.

## What it cost, and what did not work

- smoldot refuses sign extension, bulk memory, exported mutable globals and start functions. To keep
  it as a judge, programs are held to WebAssembly 1.0.
- Its proof builder gave the root of the older trie version for 80-byte values, so it cannot serve
  as an oracle for making proofs. Its proof reader answers a wrong root with an empty list and no error.
- The vote payload names no chain. We derive the first set id from the genesis hash instead.
- We found neither SCALE nor libp2p for Java on Maven Central. We write the former, and the transport
  is plain TLS, which no outside client checks.
- "Ed25519" is not one format. Of 196 small-order signatures that ZIP-215 accepts, the fast libraries
  accepted between 0 and 12, and one took a valid signature with a byte added. So the spec names
  ZIP-215, lengths are checked first, and whatever a fast library refuses is put to an exact verifier.
