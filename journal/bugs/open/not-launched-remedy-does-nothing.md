# `not-launched-remedy-does-nothing`: the remedy for `not_launched` does nothing (open)

**Found by** a tester of launching, at 4ade88f4.

**How it showed.** A founder's first start had no key, or its data was deleted. `genesis launch` says "Ready to launch" again, and the key stays untrusted.

**Cause.** The first start has left its mark, and the command only makes the folder.

**A cure to try.** Clear the marks before slot 0, or fail. Leave none at a start with no key.
