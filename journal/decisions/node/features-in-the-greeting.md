# A node lists its features in its name

**Problem.** A network with two clients cannot be upgraded all at once, and a node of `25bae47e` closes a connection on any message that it cannot decode. So a new node must learn what a peer understands, by something that the old one ignores.

| Option | Verdict |
|---|---|
| Raise Hello's `version`, or add a field | Does not decode. Dialling again with the old form would double the handshakes, and a stranger's closing would look like age |
| A made-up entry in `proofs` | An old node may check it, and disconnect for its signature |
| A TLS protocol name | The signer's connection already gives those a meaning, and it would need both clients' TLS libraries to behave alike when none matches |
| An ending to `client`, which is free text | Chosen. Old nodes show it, or match only its beginning |

It is a set of bits and not a version, since two clients gain features at different times and in different orders. Words would be easier to read, but `client` has only 64 bytes.

**Test.** `FeatureTest`, and the scenario that upgrades a network of `25bae47e`.
