# `root-launch-is-not-refused`: `genesis launch` as root is not refused (open)

**Found by** a tester of launching, at 4ade88f4.

**How it showed.** It makes a folder that the node cannot write, and running it again as the node's user mends nothing.

**Cause.** It reads no settings, so it never checks the owner.

**A cure to try.** Refuse root by the genesis file's folder, and fail if `.launch` cannot be written.
