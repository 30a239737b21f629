# `leaving-old-member-halts-restart`: a restart never ends while a needed member of 0.2.0 leaves the set (open)

**Found by** a tester of upgrades, at 4ade88f4.

**How it showed.** Of four validators one was down, and one ran 0.2.0 and was rotated out. The head passed the change block, and an upgraded node restarted. No block came in 60 s, in 3 runs of 3. A network of either release alone was back in 3 to 5 s.

**Cause.** An old member names no roll, so its peers resume only by a fresh seal. Past the change block only the next set seals, and its keys are silent.

**A cure to try.** Let an incoming key seal in this case, as 0.2.0 does.
