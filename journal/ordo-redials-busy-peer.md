# `ordo-redials-busy-peer`: Ordo made a dial that N5 forbids

**Found by** a reader of the spec, at `dd0540eb`.

**How it showed.** By reading. In a stall Ordo dialled a boot name again every 15 s, whatever blocks its peer lacked.
It ended the new connection at the handshake if that led to the same peer. But a listener may by then have given up the old one (N1), with a block that a slow link was carrying.

**Cause.** Ordo's mend for [`pool-name-split-never-heals`](ordo-pool-name.md) was written before N5 had its condition.

**Fix.** It dials only if that peer's Status gives the same F, and a head that lacks no block over 5U old.

**Cost.** As in Kestrel, a name whose peer stays behind for good is not dialled again.

**Test.** `redial.test.ts`.
