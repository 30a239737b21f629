# `root-spoils-mirror-without-data`: root was refused only by the data folder

**Found by** a tester of the operator's tools, at `c66272a4`. Rank 3.

**How it showed.** With the data folder moved aside, root's `keys generate` left a key that the service could not read. It then exited at each start, in two runs of two.

**Cause.** [The refusal](root-leaves-unreadable-files.md) looked at the data folder alone, if there was one.

**Fix.** It looks at the mirror too. A command that adds a key also looks at the folder or file that takes it.

**Not chosen.** Looking at the keys in every command, or at a missing folder's parent. A node that runs as root may read another user's keys, or keep its data in that user's checkout.

**Cost.** A node that runs as root no longer starts on another user's mirror.

**Test.** `ConfigOptionsTest`, which runs only as root.
