# The light client

**The problem.** A wallet had to believe its node. A verifier could be written from the spec, but finding the changes of set over RPC took 28,800 calls and 13.5 MB for each day. The aim was 3 MB and 2 s for a day's absence, with 600 validators.

**The floor.** A day has at most 24 changes. Each needs 600 keys and 401 signatures, which is 45 kB, so 1.1 MB a day, and 10,025 signature checks.

| Form of a proof | A day | Verdict |
|---|---|---|
| Header and justification in hex | 3.7 MB, and more if over 401 voted | Too much |
| The same in base64, cut to a quorum | 2.61 MB, measured | Chosen. Both verifiers read the protocol's own types |
| Members by index, and one target for all votes | About 1.6 MB, by arithmetic | One more format, for a limit that is already met |

Signatures go to the platform's WebCrypto, all at once. It refuses some that E7 allows, with which one member could stop every light client, so a refusal is checked again in JavaScript. A day took 1.53, 1.87 and 1.92 s on one core. JavaScript alone had been measured at about 20 s.

**What is trusted.** At first only the checkpoint. But its last slot means nothing without the genesis's clock, which a node could invent so that an old checkpoint never expired. So the genesis hash is an input too.

**Proving an old payment.** Most blocks have no justification of their own. A method that gives the headers up to the next one would also need the set of that time. The state already holds the last 4,096 hashes, and a payment's events need its state anyway. So the client steps back through those, with no new method.

**Left out.** Only Kestrel serves the proofs. A payment's proof fetches the whole body and all the events, which for 951 transactions is about 700 kB.
