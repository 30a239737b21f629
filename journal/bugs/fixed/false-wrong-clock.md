# `false-wrong-clock`: a late Status was taken for a slow clock

**Found by** runs with cuts, and seen again on every crowded run that we looked at, where nodes on one machine warned of clocks 2 to 5 s apart.

**Cause.** A peer's clock was read from its last Status alone. One that a cut or the node's own queue had held up looked as old as the delay.

**Fix.** Delay only ever makes a clock look slow. So a fall is followed at only a hundredth of the time that passes, unless the peer's clock has gone back, which no delay explains. A node that is shedding load takes no readings.

**What failed.** The first mend believed a fall once it had lasted for 2 s, or at once if it was under half a second. A tester then saw the warning on a lossy link, where delays build up and last.

**Cost.** A node that sheds load from its start gives no such warning until it stops. A step of its own clock still shows at once. A peer's step back by less than the time between two Statuses takes 100 s for each second to show.
A delay of over 2 s on most links, from their first Status or for over 200 s without a break, is still taken for a wrong clock. Only a round trip could tell.

**Tests.** `PeersTest.aStatusThatWasHeldUpDoesNotMakeItsSendersClockLookSlow`, and the two after it. The first used to demand that 8 s which had lasted for 6 s be believed, which is this bug.

## In Ordo

Ordo warns after three readings in a row, but it took one Status for all three if its sender then fell silent. So six Ordos that were paused together warned of clocks 18 s apart.
Each Status now counts once. One that was short of CPU warned too, since it read ever later, so Ordo follows a fall as slowly as Kestrel does. The tests are the last two of `pause.test.ts`.
