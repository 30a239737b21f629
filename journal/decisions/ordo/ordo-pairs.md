# Ordo behind a signer

The node's side of [the signer's protocol](../../../spec/interfaces/signer.md) was written for Ordo from the text alone, and tested
against `kestrel signer` as a closed box. It worked at the first attempt, and the text needed three small amendments.

## One state machine for both ways of signing

A key behind a signer is an ordinary key with no secret. The rules that would sign yield a wish instead, and remember it
so that they do not fire again before the slot ends. A second set of rules was the alternative, and would have let the
two drift apart. The log is the same class with two rules relaxed, since a partner may be ahead of this node.

Three things were not obvious.

- **Keys come late.** Waiting for the signer before starting is simplest, but a node would then neither follow the chain
  nor answer while its signer is down. So Ordo starts with no keys. Only a Hello carries peer proofs, so it redials
  its peers once, when the proofs arrive.
- **A secret must not hold up imports.** Building needs two signatures (X12), and a paused signer is noticed only after
  three slots. They are fetched before the executor is taken.
- **A draft is executed once.** Its result is kept by id, and stored when the seal comes back.

## What was tried, with the first protocol

Four members had slots of 1 s and stake. A pair held two of the keys, so finality needed it. Each figure is the time
from the start of the fault until three more blocks were final (five for a paused node), in one run on a shared machine.
A node that was started again first had to vote.

| Fault | Two Ordos, s | Kestrel first, Ordo second, s |
|---|---|---|
| The first node is killed | 3.0 | 3.0 |
| It starts again | 3.0 | 6.0 |
| The second is paused | 5.0 | 5.0 |
| The signer is paused for 5 s | 5.2 | 5.2 |
| The signer is killed, and starts 1.5 s later | 5.2 | 4.2 |
| Both nodes restart | 2.9 | 3.0 |
| The second node dies, and the signer restarts | 6.9 | 6.1 |

With `failed-dispatch-fuel` planted in the Ordo of a mixed pair, and one failing transfer among three, Kestrel named
that transfer as the first to differ. With `wrong-root@8` in one of two Ordos, nothing past block 7 was finalized.

## The second protocol (2027-01-05)

The protocol was rewritten so that a node answers every wish, and Ordo's side was rewritten from the new text.
With it, both short scenarios of mixed pairs passed at the first attempt.

- **An answer is computed, not kept.** `judge.ts` has one function for each of G3's lists, and runs them again whenever
  anything changes. Only the last answer that was sent is remembered. Tracking what each wish waits for was the
  alternative, and one forgotten event would have made a sound node look hung.
- **A wish is answered where it arrives,** not when the rules next fire, since they may be waiting for the disk.
  For the same reason the signer's connection has a share of the thread to itself. At first it shared one with vetted peers,
  which rests for up to 200 ms, and an answer is due in T/4.
- **Shortness is estimated** from the pool's ready transactions and their ages, with no execution. A draft that is full of fuel,
  or whose author ran out of time, costs this node a build that it then throws away.
- **The executor takes a draft's result,** and waits for it if it is under way. The first version stored the result when the
  seal came. But a node that is absent gets the seal before it has a result, so the slower node executed each block twice.
- **A bad block is bad only while its body is lacking.** Otherwise a partner that once showed the wrong body would make this node
  refuse the right one.
- **Shown blocks are kept apart,** up to 32 MiB, until their parents come. The tree keeps no body of a header that waits,
  so at first a chain was asked for twice, down and then up, and the signer takes a node that asks again for a late one.
- **A partner's lists are read lazily, and only as far as a sound one would go.** A review made a sound Ordo absent within 7 s,
  with Shows of 25,000 forged votes, and again with wishes of 120,000 keys. Closing the connection is no answer, since that
  makes the node absent too.

Ordo does not screen. Two Ordos that disagree on a transaction [author empty blocks](../../bugs/fixed/two-ordo-pair-no-screening.md).
