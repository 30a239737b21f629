# Parting the spec

## The problem

The spec had 45,500 words in 17 files, and nothing told a reader which of them a node must follow. A list of past amendments took 5,000.
The hard rules were short only because they were compressed: B8 was one paragraph with five cases, and "becoming silent" had its effects in four rules.
The aim was a protocol of about 15,000 words, from which a stranger can write a target for the consensus scripts with no question.

## The parts

| Part | Words, by `wc -w` | Without numbers and table marks |
|---|---|---|
| Before, all | 45,500 | 42,600 |
| The protocol | 24,700 | 22,400 |
| of that, consensus: all that a script needs | 13,700 | 12,400 |
| of that, the trie, programs and execution | 3,800 | 3,300 |
| The guide to policy | 3,000 | 2,800 |
| Interfaces, of which the signer has 7,800 | 17,600 | 16,300 |
| The front page, and the argument for safety | 1,400 | 1,300 |

**So the aim of 15,000 is missed, by over 9,000 words.** There was far less policy than we had guessed. Scripts compare every vote, seal and heartbeat byte for byte,
so clocks, heartbeats, twins and the waits before a claim are all protocol. Those pages grew when they got named state and one condition a line.

| Way to get nearer | Why not |
|---|---|
| Compress | That is what made the old text hard |
| Let scripts take heartbeats only as input, and call S6.2, S7.1 and S13.2's waits policy | It saves about 1,100 words, and gives up the comparison of the rules in which the clients are likeliest to part |
| Call the wire protocol an interface | A node cannot join without it. The count would fall by 4,600, and a reader would gain nothing |
| Simplify the design, such as the three clocks | The only real way. It changes behaviour, so it is no editor's job |

RPC, copies, witnesses, the light client and the operator's commands became interfaces, since a node that offers none of them still follows the chain and harms no peer.
A few MUSTs about the pool's order went to the guide, where they mark what its method cannot do without. The protocol keeps the guarantee that they serve.

## What the old text left to the code

The rewrite was read against Kestrel. The text now says these, which it had left out or only implied:

- Slots before genesis are negative, and their changes make spans (B8). Three scripts made for this get the same answers from both clients.
- A heartbeat vouches (S8) only if its head is F or live. A fresh block below F does not do.
- A key that a launch resumes does not fall silent at a change of set.
- Dropping a claim drops its anchor, and falling silent keeps both.
- The whole order of a move of F (S16), and where the confirmed clock and B8 come in it.
- A vote that the log lacks raises the floor when it is logged (S6.1).
- Which durations are rounded up to slots. The text now writes slots(d).
- A seal signs a header whose digest counts one item fewer.
- What a *proven* author is (F10). The word was used three times, and never defined.
- S10 listed the only ways in which a log becomes trusted, and lacked S15.1's.

**One disagreement came out.** In a stall, B1.1 adopts the wall clock if a live block's slot is ahead. Kestrel also counted F's slot, and Ordo did not. The text decides for Ordo.
It takes a led node whose F is about four slots ahead, three slots of stall, and then a jump forward, and no generated script had shown it.

## How it was checked

- Each old sentence of which under three fifths of the word triples survived was listed, and looked up in the new text.
- The consensus pages were copied rule by rule into a throw-away target in Python. After one slip of copying, it passed all 447 script vectors, and agreed with Kestrel on 1,500 fresh scripts (seed 490).
  Its author had read Kestrel, so this shows that the text is right, and not that it is enough.
- `lab scripts` had never compared `admitted` and `claims`, though C6 gives them. It now does, and the clients agree on 1,000 fresh scripts (seed 491).
- The new test of citations found S16 uncited in Kestrel, H4 and T4 uncited in Ordo, and three cited ids that name no rule.

## A third implementation

A model that had seen neither client was given only the protocol and the conformance interface, and wrote a target for scripts in Python, in 656 dense lines. At its first run it passed all 447 script vectors, and 1,000 fresh scripts on each of the seeds 7 and 480213.

It had **ten questions**, and the text now answers each.

| Questions | Where | Its guess |
|---|---|---|
| 2 that change behaviour, with no vector to catch them | B8 in a process's first slot, and "either way" in F9's rule 1 | Right, though the first went against the letter of the text |
| 1 of wording | C5's "on the way" | Right |
| 4 odd inputs | A repeated seed or log, a log of an unknown key, and a string that is not hex | Right, for both clients |
| 3 that no script has met | Two changes of slot in one Finalize, authoring a rejected block, and the order of saved votes | Right for Kestrel in the first two, by reading. The third is left open |
