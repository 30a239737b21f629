# `pause-drops-handshakes`: an Ordo that was held up dropped the handshakes under way

**Found by** Ordo's author.

Rank 3, and only in Ordo.

**How it showed.** By reading. After a pause of 5 s, every caller and every dial that had not finished its handshake was closed, and had to begin again.

**Cause.** A handshake's 5 s ran on the plain timer. Every other timeout of a peer runs on a clock that stands still while the process cannot read (spec N3).

**Fix.** This one runs on that clock too. The signer's line did already.

**Cost.** An idle caller keeps its place for up to a quarter of a second longer, and for as long as the node is held up. There are still at most 256.

**Test.** "a handshake outlasts a pause of the node" in `ordo/test/tls.test.ts`.

**A later tester** paused a real Ordo for 8 s with five callers connected. The four that then shook hands succeeded, and the idle one was closed after 5 s of the node's running time.
