# `shared-mirror-gives-out-nonce`: two machines overwrote each other's list of keepers

**Found by** a tester of a node's surroundings, at `4ade88f4`.

**How it showed.** Two machines shared a mirror, and had their data at one path, as the package gives. One lost its data while its keeper was paused, did not wait for it, and gave out an accepted nonce.

**Cause.** R5.4 named a list by the genesis and the path alone.

**Fix.** The name also has the node's identity. A node whose own list is missing or ahead of its data reads every list of its path, since it may have had another identity, but deletes only its own. An earlier list is read the same way, and goes once the new one is written. A host's name would not do, since a container's changes.

**Tests.** `KeeperListTest`, for the two machines and for lists of formats 3 and 7.

**Cost.** Stored format 8. A machine that is new, or has lost its data, also awaits the listed keepers of the others at its path. The list of an identity that is gone stays until the operator deletes it ([`stale-list-hangs-new-node`](../open/stale-list-hangs-new-node.md)).
