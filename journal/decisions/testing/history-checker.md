# The history checker

**The model computes state roots.** The first plan was to compare balances and outcomes, which shows
only the keys that someone thought to read. But all that the program writes follows from the
transactions, except the fuel figures, and those are in `System.Events` and `System.LastBlock`. Given them,
a model with its own trie predicts the root, and so every byte. The trie is immutable, so a fork or an
undone call is an older reference, with no undo code to get wrong. The price is that the checker holds
the whole state in memory, so it is for fault runs and not for 40 GB. A real run of three Kestrel nodes
and one Ordo, with 55,438 transactions in 47 blocks, took 17 s and 366 MB on a busy machine; every root
matched.

**A check must say what it had to go on.** "No double vote" holds in a record with no votes. So each
check counts its evidence, and a scenario can require a count.

**The checker decides when a quorum existed.** The runner could have marked the stretches in which
finality is owed, but then a mistake in a scenario would excuse a stall. The checker gets only starts,
exits, partitions and faults. A pause is a violation if the *same* quorum was able for a whole
deadline; "some quorum at every moment" would blame nodes that are being restarted in turn.

**Which side of a disagreement is right?** A bug that costs one more unit of fuel gives a block that is
consistent with itself, and the model accepts it. At first the checker believed an honest node about a block
whose author had a planted bug. But in a divergence scenario most authors have one, so a node that halted at
a good block certified itself. Now both clients' clean conformance targets execute the record, and both must reject the block.

**Votes are verified when they would convict.** A flood of forged votes must neither frame a validator
nor cost a signature check each.

**Silence passed.** A review doctored records in ways that we had not, and each hole was something missing, where
all our doctored records had held something false. The checker passed a record in which every Kestrel read failed, since an
error is no wrong answer, and the recorder dropped most errors. It passed one with no vote heard. It excused Kestrel
from finalizing if Ordo had a planted bug that had not yet shown. And `same-execution` said "held" for blocks that
both clients had accepted, a count that cannot fail. Looking for more of the kind, we found that a node could give
no status at all, fall silent in place of reporting a divergence, or never vote while the others made a quorum. Each is
now a violation, with its doctored record.

**A slot is not a time.** Two checks asked whether a signature was made after some moment, and took its block's slot for
the answer. Once wrong clocks can lead a chain an hour ahead, that convicts honest nodes. The time when a block was first
seen would not do either, as it may have been made long before. But a block is younger than every transaction in
its chain, and the record says when each was first sent.
