# `bad-roots-blames-a-root`: the attack failed a Kestrel that had rightly become a root

**Found by** CI, at `43764723a`. It then failed in two of four runs by itself.

**How it showed.** "kestrel still relies on a root that passes on nothing", though twelve blocks were finalized in twelve slots.

**Cause.** The test. In both failures Kestrel went back to the mesh two slots after the root fell silent. Three slots later it drew the lot to be a root itself, which it does with a chance of a quarter in each U, and dropped its parent.
A root is fed with no parent (N17.1), and the attack took every `fed` for reliance on the attacker. It looks only once six blocks are final, so it missed the slots in between.

**What failed.** Letting a target pass that says that it is a root (`388d44a31`). The second reader saw that one which never gave up the attacker would then pass too, as soon as it drew the lot.

**Fix.** The attacker lists 32 far roots, and a node that knows of so many never stands. What the attack demands, its timing and its load are the same.

**Test.** `bin/attack bad-roots`.

**Lesson.** The attack was restored and run a few times, and passed by luck. A test in which a node draws lots needs enough runs to see each outcome.
