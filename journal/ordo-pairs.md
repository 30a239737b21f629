# Ordo behind a signer

The node's side of [the signer's protocol](../spec/signer.md) was written for Ordo from the text alone, and tested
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

Ordo gives prints, but repairs no draft. Two Ordos that disagree on a transaction author nothing while it is pooled.

## What was tried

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

## The size

The signer's side cost about 700 lines, where there was room for 20. The planted bugs, about 370 lines, moved to
`ordo/test/plants`: they are test hooks, and load only when one is named. A search for unused names and repeated
runs of lines found nothing worth removing. [Ordo's README](../ordo/README.md) gives the count.
