# `silent-root-stays-trusted`: a Kestrel with few peers went on relying on a root that passed on nothing

**Found by** the attack `bad-roots`, once it again demanded what P420 promises ([eased tests](eased-tests.md)).

**How it showed.** Twelve slots after the only root had stopped passing on votes, Kestrel still said that it was fed, in two runs of two. Finality went on through its one honest peer. Ordo went back to the mesh.

**Cause.** A parent is judged by samples: the prevotes that peers send directly. One that the node has shown to the parent counts neither way, and the node's own prevote shows all that it holds. With few peers no sample may count, so the parent is never judged again.

**What failed.** Calling a parent late if it missed all of a round's samples, however few. The attack was still breached.

**Fix.** After two whole rounds in which no parent sent a vote, the node is not fed until a parent is timely again.

**Test.** `LeafTest#aParentThatTalksAndPassesOnNothingIsNotReliedOnThoughNoSampleCounts`, and `bin/attack bad-roots`.

**Cost.** A node whose parents bring it nothing uses the mesh in full. That was not measured on a large network.
