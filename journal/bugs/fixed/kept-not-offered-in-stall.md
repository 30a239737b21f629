# `kept-not-offered-in-stall`: an Ordo that restarted in a stall offered nothing that it kept

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** An accepted payment stayed out of every block while finality stalled, although blocks with room kept coming, and then expired.

**Cause.** Ordo looked at its kept transactions only once it was caught up, so as not to judge them by an old state. In a stall a restarted node never catches up.

**Fix.** It also looks at them, and at imported ones, whenever it moves to a head of the current slot or the last (spec R5). Until it is caught up, no refusal or gap counts toward letting one go.

**Cost.** None.

**Test.** "a node that restarts in a stall offers what it keeps once its head is recent" in `ordo/test/accepted.test.ts`.

A second reader checked, by reading alone, that an Ordo which is not caught up lets nothing go that could still be finalized.
