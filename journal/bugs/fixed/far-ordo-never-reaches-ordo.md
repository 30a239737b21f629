# `far-ordo-never-reaches-ordo`: over a slow link, no Ordo could dial another

**Found by** a tester of the core, at `2e2721c6`.

**How it showed.** With 1,100 ms each way, an Ordo that dialled an Ordo never connected. With a Kestrel at either end, it did.

**Cause.** A listening Ordo takes only X25519, but a dialling one left the choice to Node, which began with another group. A trace showed the listener asking for a second hello. That round trip took the handshake past its 5 s.
A listener could also make the dialler use a costly group, which the other direction had been guarded against.

**Fix.** Both ends offer only X25519, which N1 makes every node support.

**Cost.** None. A handshake must still end within 5 s, so a link with a round trip of over about 2.5 s stays out of reach.

**Tests.** The second and third of `tls.test.ts`.
