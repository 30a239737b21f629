# Disagreements between the nodes

Each time a differential run stopped, and whose fault it was: the spec's, Ordo's, Kestrel's or the harness's.
Cases where the spec was silent are also in [spec-amendments.md](../aim/spec-amendments.md).

## Execution (`bin/lab diff`)

| Case | Rule | Fault | Outcome |
|---|---|---|---|
| The first run stopped because Kestrel's traces give each call's `output`, and Ordo's do not | C1: answers may have more fields | The harness's. It compared any field whose name the spec uses anywhere | It now compares only the fields that the spec gives each kind of object |

It has found no disagreement in execution itself. [docs/differential-testing.md](../../../docs/differential-testing.md)
says what was run, and how we know that it would have noticed.

## Consensus (`bin/lab scripts`)

For a long time the nodes did not disagree on any script, from the first one run. That was suspicious enough to test the
harness, which had two faults of its own:

| Case | Rule | Fault | Outcome |
|---|---|---|---|
| No node diverged in the first 500 scripts, as the coverage counts showed | D3 | The harness's. Its quorums followed the node's head, which is never a rejected block | A move now finalizes a chain that the node rejects |
| A mutant that kept a block's last mark survived 10,000 scripts | F8 | The harness's. Blocks were seldom marked twice before their verdict | A move now does that, and catches it in 154 |

The first disagreement came later, in script 1080 of seed 5, and was Kestrel's fault. On entering a set, it left out the logged votes of a contested key,
since such a key "signs nothing more". S3 makes no exception, and repeating a signature makes no new one, so it now holds them.

[docs/conformance.md](../../../docs/conformance.md) has the runs.
