# Claims in pairs

## The problem

[Claims](terms.md) let the chain say which process holds a key. A pair has one log, in a signer with no chain, and two nodes that each have a chain and no key. So the process that must read the chain is not the one that signs.
The model behind claims had no pairs. Its review imitated one, and found that a frozen signer, whose node restarts and forgets a standby's claim, sealed twice in 56 of 100 runs. It also argued that a node with the claim secret could lock its partner out for good.

We wanted a design that needs none of G8.2 and G8.3, in which a pair guesses from silences whether a standby has been at work.

## The decision

Each node is a process of its own, and follows S13 to S17 as they are. It asks the signer whatever takes the secret (G13). The signer gives each node a run of its own, and leaves the partner's claims out of its answers.
Any new connection is a start, so nothing has to be remembered across a signer's absence. That is the cure for the frozen signer.

| Option | Why not |
|---|---|
| Give the nodes the secret | No question or wait would be needed. But a lying node could silence the key for ever, even after it was removed |
| One run for both nodes, as first proposed | A restarted node could be handed a claim that was final long ago, and take an old block for a fresh one (S9). Dropping and admission would also need exceptions for the partner's greater claim |
| A run from the node's own challenge, as on a single node | A liar could name a standby's run, which is public, and so have the signer hide the standby's claims from its partner |
| Make reading part of executing a block | The simplest for a client. But a frozen signer would hold up its nodes' finality for 3 slots. So F moves, and its moves are judged when the answers come |
| Stay admitted across a reconnection | The node would keep every unread block for as long as the signer is away. A start costs about 3 slots of votes |
| No exception to the wait of 6 slots after admission | Restarting one node and then the other would cost the key its blocks. The exception is `covered`, which the signer works out once, so neither client has a rule for it. Reusing Steady would have kept G8.2 |
| Raise the log's term on one node's word | A liar could set it to 2^32 - 1, which bars any single node that is later given the key. The log takes the lower of two, and a node draws whatever the signer's term is |
| Distrust the log at any foreign claim that is read | Backups that were started by mistake would cost the originals their trust before any claim was final |

These were weighed on paper. Only the chosen one was built.

**Upgrading.** The earlier signer and nodes close a connection at an unknown tag, so the offer has to ride on an old message. A suffix on `client` would have broken `--choose` and the warning for two nodes of one client, during the upgrade.
A probe by Sign would leave a node undecided until the answer. The signer's `run` is opaque to old nodes and comes first, so its first seven bytes carry the offer. Each connection is judged alone, and no state is shared between the three.

## What the simulator showed

It gained the fault `failovers`, and two checks: two admitted processes never vote in one round, nor seal on one parent. A twin's key used to be excused altogether once the two had been out of earshot. Now only a single round or slot is, and only if a log resumed or a member lies.

The older rules hide whether the new ones work. With them in place, a signer that shows its nodes no foreign claim at all survived 200 runs of failovers, and so did a single node with no fence.
So we also ran a **bare** build, with S4.1, S6.3, G8.2, G8.3, S4's lease and S5's conditions switched off.

| Build | Runs | Result |
|---|---|---|
| Bare | 300 of failovers with pairs | 196 takeovers, no violation |
| Bare | 300 of failovers, cuts, pauses and crashes with pairs | 137 takeovers, no violation. Five times twins drafted for one slot, each on a log's word |
| Bare | 110 of the frozen signer, 50 of a pair on standby | No violation |
| Bare, and the signer hides foreign claims | Failovers | Two admitted processes voted in one round, in the second run |
| Bare, and a node does not wait for Counted | Failovers | The same, in run 139 |
| Bare, and no wait after admission | 200 of failovers; 60 of the frozen signer | Not caught; then two seals, once |
| Bare, and a node stays admitted across a start | The same | Not caught, so only a unit test shows that a start is made |

The slots that each story of `PairStoriesTest` took, in 100 tellings of the real build:

| Story | Slots until | Most often | Worst |
|---|---|---|---|
| A signer restarts | it votes | 2 | 4 |
| An empty signer takes over | it votes | 5 | 7 |
| A signer thaws just as its standby is cut off | it votes | 5 | 7 |
| All restart | finality | 7 | 8 |
| All restart, one signer from an old image | finality | 7 | 8 |

The empty signer misses the aim of 5 slots in 39 tellings. On the bare build, which lacks S5's wait, it took 4 to 6.

## What went wrong

- **A signer of many keys could not end a stall.** It signed 48 different heartbeats a slot for a node, which was plenty while all its keys sent the same challenge. Now each has its own claim.
  Simulated signers had one or two keys, so thousands of runs missed it. We saw it on reading G9, after a slow launch of `pairs-failover`, whose signers have 150 each. With 151 keys on one signer, finality never returned after a restart of all in one of two tellings.
  The share now grows with the keys, and both tellings take 7 slots. Counting heartbeats that differ only in a claim's tag as one would not do, since keys also carry their peers' claims.
- The first build asked each question once, since the connection loses nothing. In 4 of 240 runs a raving node dropped one, and its key stayed silent after it had recovered. A node now asks again each slot, as it wishes again.
- A new check, that no far vote of a liar is signed, failed in 2 of 600 runs. We traced one: the vote was in a set that had ended, where it bars nothing. The check now allows that.
- `pairs-signer` failed once on real processes, with seed 1431: finality took 17.9 s to return after all four signers were killed, and 17 are allowed. Twelve processes shared three cores with simulations, and the signers took 11 to 13 s to start and connect. The rules took 4.6 s after that.
  With the simulations moved off those cores, the same seed passed with 15.2 s, of which the signers took about 9.
- Of 2,500 fresh runs with pairs, two failed. In run 915 of seed 4301, a bug struck while the only author waited out its admission, so nothing was wished and no alarm came. The two slots now count from the first slot with a duty, as the guide says.
  Run 1505 is below.

## What is left

- At a launch, a single node sealed slot 1 while a pair with the same key had wished for it (seed 4301, run 1505). Neither was admitted. One of the pair's nodes ignored the single node's first heartbeat, since its clock was still before genesis, and a slow check held up the pair's own.
  The single node did hold the pair's heartbeat of slot 1, but a launched key heeds only those of slot 0 (S6.3). [The later rule for listening](deleting-the-waits.md) closed this.
- A signer does not learn of a claim that its nodes finalized with no connection. Its log then stays trusted unless a node holds the standby's votes, and in a stall it resumes like any old log.
  A later test on real processes turned that into four double seals, with no dishonest node: a frozen signer, an empty standby, and then a split with two keys on the standby's side.
  Nodes now keep a backlog for their signer (G13.1). Barring only seals after a gap would not do, since the resumed key's votes admit it again while the standby still has backers. The backlog is in memory, so it is lost if both nodes restart.
- A new run starts every key of the signer anew, so a standby for one key keeps the others silent too. That was so before.

## The backlog after a restart

The backlog lived in memory, so a signer never learnt of a standby if both nodes restarted before it was back. There were three ways to keep it:

- **Store the first unread number.** That changes the stored format, and misses a chain that grew by an import, or while the node had no signer in its settings.
- **Read the last so many blocks at each start.** Any fixed number is too small for a long absence.
- **Read from where the log stopped,** as S13.3 does for a single node. The node already learns the log's votes and term on connecting, so nothing on the wire changes. We chose this.

An ordinary restart now reads 64 stored headers, off the consensus thread. A node that has joined past the claim still cannot show it, since no message lets one node take a log's trust without evidence.
