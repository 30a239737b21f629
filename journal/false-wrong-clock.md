# `false-wrong-clock`: a late Status was taken for a slow clock

**Found by** runs with cuts, and seen again on every crowded run that we looked at, where nodes on one machine warned of clocks 2 to 5 s apart.

**Cause.** A peer's clock was read from its last Status alone. One that a cut or the node's own queue had held up looked as old as the delay.

**Fix.** Delay only ever makes a clock look slow. So a fall counts once it has lasted for 2 s, and a node that is shedding load takes no readings.

**Cost.** A node that sheds load from its start gives no such warning until it stops. A step of its own clock still shows at once.

**Test.** `PeersTest.aStatusThatWasHeldUpDoesNotMakeItsSendersClockLookSlow`.

## In Ordo

Ordo warns after three readings in a row, but it took one Status for all three if its sender then fell silent. So six Ordos that were paused together warned of clocks 18 s apart.
Each Status now counts once. The test is the second of `pause.test.ts`.
