# Pairs against generated bugs

*2027-01-05*

**The problem.** The simulator tries [the promise of pairs](../../../docs/pairs.md) against fifteen bugs that we thought of. The last design passed such bugs too, and then failed six of 18 that someone else chose.
So the bugs must be drawn by a machine, and run in real processes.

## Making Kestrel's bugs

| Option | Why not |
|---|---|
| Edit the source, and build | Tens of seconds for each |
| Export PIT's mutants | They do not say whether they ran, and PIT knows what the unit tests reach, not what a running pair does |
| **Rewrite one instruction with the JDK's class-file library, and put that class first on the node's path** | Chosen. The same code can probe every site, so one run shows which lines a pair executes again and again. The signer keeps its own classes |

Ordo's are made [by someone who may read it](../ordo/ordo-mutants.md). The lab knows only their ids.

## Judging a run

The lab does not listen to a node with the bug, which may say anything. It believes the other client, the signers' pages and the history checker.
Every run ends with the operator's command, so a stall counts as safe only if that cures it.

**Wrong guesses.** At first many bugs were "survived" with the node absent, and had done nothing: the node had started late, having no start-up cache, on a machine where the JIT of 20 young JVMs took every core.
Mutants now get ten more seconds, the JVMs only their quick compiler, and a run with a late start is void. And one run was called unsafe because the checker's test of receipts also fails for a payment that was never made.

## What it found

About 300 runs came before [those that are published](../../../docs/results/pairs.md#generated-bugs). Nothing invalid was signed in them, and no stall was silent. But there were four faults:

| Seen | Cause | Now |
|---|---|---|
| Two bugs in taking in blocks stalled the chain, with an alarm that the node "cannot get that block" | It had been shown the block, and went on saying that it lacked it. Only `work` made a node late | A node that says `block`, and is owed no block, is late (G10) |
| An executor that stopped for good stalled the chain. So did a slow node, in 20 of 10,000 simulated runs | Its stale wishes met "I prefer another block", which raised the alarm, and in a dispute nobody is passed over | The time to an alarm stands still while either node holds up a wish (G11) |
| A wrong count of votes raised the alarm at two slots, with nothing to spare | A precommit is wished late in its slot, and the signer then waited a slot and a half | A slot and a quarter |
| After the operator chose Kestrel, disputed transactions stayed out for 16 slots | They are barred for as long as the dispute lasts | A choice ends the dispute |

The first cure is safe only if a sound node never stays at `block` once it has been shown everything. Ordo could, since it dropped a body whose parent it did not know, and so could Kestrel, for an author's extra blocks. G5 now forbids that.
We first counted a block as shown for ever, so that asking again could not excuse a node. But a sound node may run out of room and ask again, and one that asks once in T is late for nearly all of it anyway.

**The next 596** had one silent stall. A Kestrel that had lost its finalized block answered `better` to every draft, and the signer excused that, since a draft may well lose to another author's block.
Counting a second draft on the same parent would be too late among many pairs. So the wisher now concedes a draft that has really lost, and `better` counts against any other (G6).

## A hostile reader

Someone then read the rules and wrote bugs against them, and broke the promise nine times in half an hour. Most had one root: the signer took one node's word for something that it could have checked.

| The bug | Result | Now |
|---|---|---|
| Wishes its partner's draft, with another key | Sealed, since an id covers only the header | The key must match, and may not change |
| Wishes an old block's hash with a new number | The partner dropped the block that it was shown, seemed late, and the vote was signed. Our own cure for `block`, above, had opened this | A shown block below F is answered |
| Wishes a far round, and shows forged votes | The partner was late checking them, and the vote was signed | A ballot past its wisher's own round is ignored, and checking stops at the first forgery |
| Wishes with 120,000 keys | The partner was late decoding them | Keys and trials are cut to size |
| Overstates its finalized slot | Its drafts were forgotten, in silence, and its partner was kept absent | A draft ends on both nodes' word, and an equal hash is enough to return |
| The same, while its partner restarts | Keys could never author again | The slot floor stays below the draft's slot |
| Builds wrong roots, but judges rightly | Trials barred everything | When much is barred, a whole draft checks the trials |
| Refuses once, and then hangs | Waited for until the dispute ended | Passed over after two slots |
| Refuses a good block once | A stall for good | Wishing for a block lifts one's own ban |
