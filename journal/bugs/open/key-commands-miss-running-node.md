# `key-commands-miss-running-node`: the `keys` commands miss a running node (open)

**Found by** a tester of keys, at 4ade88f4.

**How it showed.** If the node prefers IPv6, or is in another container, each `keys generate` fails and leaves a key behind.

**Cause.** The file holds a port, and each side takes its own loopback address.

**A cure to try.** A Unix socket in the data folder. Ask before keeping a key.
