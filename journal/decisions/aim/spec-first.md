# A spec that fixes the order of everything

**Problem.** Two nodes written apart must sign the same bytes. GRANDPA as published leaves open when rules
fire, and in an early model a twin fed the same inputs voted differently in up to 332 runs of 2,000 for each
open reading. Execution has the same trouble with fuel, aborts and witnesses.

**Options.**

| | For | Against |
|---|---|---|
| Specify only safety, and test live networks | Short | A difference in voting shows only as a rare stall, and cannot be bisected |
| An executable spec that both nodes port | No second readings | Shared code is shared bugs, which is the thing that a second client is for |
| Prose with numbered rules and one firing order (F9), and a target that must follow it exactly | Any difference is a failing script | The real node has disks, and cannot be that prompt |

We took the third. F10 lets a running node be later than F9 but never different, and each node drives the same
state machine both ways.

**Simplifications found by writing it down.**

- A vote for anything that is not above F *stands for F* (F3), so a node needs no tree below its finalized block.
  The first draft simply dropped votes on abandoned forks. On paper that stalls four nodes for good: one counts a
  faulty precommit before it learns of F, another cannot count it afterwards, and their estimates never meet. Hence
  dead headers, which exist only to prove that a vote is elsewhere.
- A justification *marks* a block, and finality follows when the block is valid. That one step covers a slow importer,
  sync, and divergence, which is a mark on a rejected block.
- The body root is the hash of the transactions' hashes rather than a trie, so a block rebuilt from the pool is checked
  with one hash.
- The stack limit counts a function's locals and its size in bytes, so nobody has to compute operand heights alike.

**How it went.** Three cold readings before any node existed gave 42 findings, of which four changed behaviour; the
worst was that a healed partition would never reconnect. After that, the first mixed network finalized on its first
start. What was still wrong is in [the amendments](spec-amendments.md) and [disagreements.md](../testing/disagreements.md).

**Wrong guesses.** That a page of memory growth cost about 8,000 fuel of time (measured: four times that), and that
one slot of tolerance on heartbeats was generous (it is less than the clock error once slots are short).
