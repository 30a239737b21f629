# `stuck-node-swallows-route`: a full node that was behind silenced a validator

**Found by** a tester of the network, at `5d4a5efb`.

**How it showed.** A sentry's nearest peer was waiting for a checkpoint. The sentry asked only that one, and its validator took part in 0 of 90 rounds.

**Cause.** By N13.1 a node gave its distance whether or not it could pass a vote on.

**Fix.** One that has diverged or expired gives distance 8. So does one that has had a use for votes for 5U with no move of its position, and that one asks every peer. It stays so until it moves, or it would draw the route again as soon as nobody asked.

Our first wording counted any 5U of relaying. A node that was about to rest would then have stayed lost among resting peers.

**Cost.** A node that is asked while it catches up has its peers relay until it has done so. A node whose nearest peers are all sound, but serve 12 strangers already, still gets votes only in turns: it stalls for 5U, asks everyone, and then goes back to them.

**Tests.** `RoutesTest.onceAskedInVainItGivesNoWayAndAsksEveryPeerUntilItsRoundMoves` and `aNodeThatHasDivergedDrawsNoRoute`. In the other tests there, rounds now end as time passes.
