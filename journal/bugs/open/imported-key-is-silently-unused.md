# `imported-key-is-silently-unused`: a key that is imported into a running full node is not used (open)

**Found by** a tester of keys, at 4ade88f4.

**How it showed.** The node had started with no place for keys. The first import fails, and a second exits with 0. The key does not vote, and `keys list` marks nothing.

**Cause.** Such a node opens no port for keys, and the commands take that for a stopped node.

**A cure to try.** Say that it must restart.
