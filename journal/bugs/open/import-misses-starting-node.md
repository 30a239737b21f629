# `import-misses-starting-node`: an import succeeds while its node starts, and the key is never used (open)

**Found by** a tester of keys, at 4ade88f4.

**How it showed.** An import during a start fails, and a second one exits with 0. The node never uses the key.

**Cause.** The port is not yet open, and the first try has stored the key, so the second does not try the lock.

**A cure to try.** Go by the lock, and have the node take it before it reads its keys.
