# `deep-reorg-floods-slow-link`

**Found by** a tester of the network, by reading, at `5d4a5efb`.

**Cause.** The window for bodies was counted in heights above the head. A long fork lies below the head, so its bodies were asked for as fast as peers had room, whatever the link carried.

**Fix.** No more of one chain's missing bodies are asked for than the window has heights. That costs nothing on a quick link, where the window soon opens.

**Test.** `FetchingTest.theBodiesOfALongForkAreAskedForAWindowAtATime`. No slow link was staged.
