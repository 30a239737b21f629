# `new-data-path-gives-out-nonce`: a list was known only by its path

**Found by** a tester of payments, at `5d4a5efb`.

**How it showed.** A disk died, and `data` was pointed at another. The node found no list, asked nobody, and gave out a nonce that it had accepted. A symbolic link did the same.

**Cause.** The list's file is named by the data folder's path, and held nothing else that said whose it was.

**Fix.** A list holds its genesis and path. A node whose own list is missing or ahead of its data also goes by each list of its chain that has its name, or whose folder is its own or is gone. It takes neither their files nor their identities.

**Not chosen.** Going by every list in the folder would have each new node take over the payments of its running neighbours. So an old folder that is still whole counts as another node's: move its transactions with `accepted export`.

**Cost.** The list's format grew, and the old one is still read. Every node now writes a list at its first start. A new node may take over, and wait for, the keepers of a deleted neighbour.

**Test.** `KeeperListTest`.
