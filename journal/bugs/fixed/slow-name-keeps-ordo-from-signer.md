# `slow-name-keeps-ordo-from-signer`: with one name server down, Ordo never reached its signer

**Found by** a tester of hosts, at `4ade88f4`.

**How it showed.** Each lookup of the signer's name took 5 s. The key did not vote in 60 slots, and the log said only that the signer "fell silent".

**Cause.** The time for the handshake included the lookup, so each dial was given up just before its answer came.

**Fix.** That time begins when the address is known. Peers' names now hold at most three of the system's four places for lookups, so dead ones cannot keep the signer's waiting.

**Test.** "a signer is reached though its name takes longer…", in Ordo's `pairing.test.ts`.

**Cost.** Sound names of peers still wait behind dead ones, and now in three places instead of four.
