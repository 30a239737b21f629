# Ordo never barred a peer at a private address

**Found by** a review, by reading, before `5d4a5efb`.

**How it showed.** A caller on the local network could break the protocol, be dropped, and come back at once, without end.

**Cause.** Every private address was spared, since a test network's nodes share one.

**Fix.** Only this machine's own addresses are spared. Any other offender is barred for a minute.

**Test.** `pins.test.ts`, "an offender at a private address is barred".

**Cost.** Callers that reach a node through one private gateway are barred together, as those behind a public one already were. Pinned peers are not.
