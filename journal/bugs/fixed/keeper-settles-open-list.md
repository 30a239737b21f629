# `keeper-settles-open-list`: a neighbour called an open list settled

**Found by** a tester of the mend for [a lost folder's list](../open/stale-list-hangs-new-node.md), which caused it, on real nodes of both clients. Rank 1. It was in no release.

**How it showed.** Nodes A and B shared a mirror, and B kept A's payment. A lost its data, and both got new paths. B started first, and A then gave out the payment's nonce.

**Cause.** At `793e45c0` a node that had recalled by a lost folder's list marked it as settled, once nothing of its own was open. Later nodes passed over it. But that list's keeper was B itself, which finishes with nothing recalled.

**Fix.** The mark is taken out.

**Not chosen.** Marking only after every keeper's last page has come would mend this case. But one node's nonces would still rest on what its keeper told another, and the mark cures only a wait that the log and `/health` explain.

**Cost.** That wait is back.

**Test.** `KeeperListTest.aNeighbourThatGotNothingBackDoesNotEndALostFoldersList`.
