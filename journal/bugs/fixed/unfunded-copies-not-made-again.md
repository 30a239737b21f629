# `unfunded-copies-not-made-again`: payments that waited for funds lost their second copy

**Found by** a tester of `78727535`, on real nodes. Rank 1. This file was written later, from the history.

**How it showed.** Not all of a node's accepted payments that waited for funds were copied again.

**Cause.** That commit gave such copies [a room of their own](../open/unfunded-copies-fill-gap-room.md), which was smaller than what a node can accept. Kestrel's earlier rule had the same fault: it counted them as behind a gap, where a peer has 14,336 places.

**Fix.** `950ca33c` undid the room, and `66f49a5f` gave them the whole ordinary one.

**Cost.** Strangers could then fill the ordinary room with no funds, until those copies got a second one of the same size.

**Test.** `AcceptedRoomTest.aPeerHasAsMuchRoomForCopiesThatWaitForFundsAsForOthers`.
