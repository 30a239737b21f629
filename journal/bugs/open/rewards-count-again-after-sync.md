# `rewards-count-again-after-sync`: a node that syncs counts a key's rewards again (open)

**Found by** a tester of monitoring, at 4ade88f4.

**How it showed.** A node that synced from nothing counted its key's old rewards and blocks again.

**Cause.** It counts from the block at which it starts.

**A cure to try.** Count no block whose slot began before the key came.
