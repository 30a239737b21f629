# `ordo-redials-busy-peer`: Ordo made a dial that N5 forbade

**Found by** a reader of the spec, at `dd0540eb`.

**How it showed.** Only by reading. In a stall Ordo dials a boot name again every 15 s, whatever blocks its peer lacks.
It ends the new connection before its Hello if that has led to the same peer. An Ordo that listens keeps the old one, but N1 let a listener give that up sooner, with a block that a slow link is carrying.

**Cause.** Ordo's mend for [`pool-name-split-never-heals`](ordo-pool-name.md) was written before N5 had its condition.

**What failed.** `f6e0a3db` followed N5 to the letter. A tester of the network then showed `stuck-peer-holds-boot-name`: a node whose one name had led to a diverged peer never dialled it again, and followed nothing.
That is worse, so the change was undone. The tester's case then came back in 3 s.

**Fix.** The spec's. N5 now allows that dial, and by N1 a listener waits for the Hello.

**Cost.** An earlier Kestrel that listens still loses its connection to such a dial.

**Tests.** `redial.test.ts`, and "if it leads to the same peer again, the old connection stays" in `pins.test.ts`.
