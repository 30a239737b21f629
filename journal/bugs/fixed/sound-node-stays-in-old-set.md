# `sound-node-stays-in-old-set`: silent peers had every turn

**Found by** the simulator, at `5d4a5efb`: `bin/lab sim --seed 771902 --replay 141`. At `a0af39e1` that seed plays another run, which passes, though the cause was still there.

**How it showed.** A node with seven sound peers stayed at block 80 while they reached 165. The change of set had nothing to do with it.

**Cause.** It lacked the body of block 81. It had dialled 23 liars, which announced that block and never answered. Since its own link might be slow, it asked one vetted peer at a time, and came to wait 12.8 s for each.
A miss is forgotten in 6 s there, so at each turn the liars ranked level with the members, and had the better claim. In 50 s no member was asked.

**Fix.** A lookup counts the timeouts of each kind of peer, and of each peer, and asks those with the fewest first. So members have at least every third turn, and no silent peer has a second before the others have had one.
Letting members bypass the wait was rejected: a slow link would carry many bodies twice.

**Cost.** None to the protocol. A node with no member among its peers still waits once for each silent peer that it has dialled.

**Tests.** `FetchingTest.silentPeersThatWereDialledKeepAMemberFromItsTurnOnlyOnce` and `silentPeersHaveNoSecondTurnBeforeAnotherHasHadItsFirst`.
