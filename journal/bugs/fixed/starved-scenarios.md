# `starved-scenarios`: the short scenarios failed on a machine that was short of cores

**Found by** runs of the tests.

**How it showed.** Three whole runs of `ShortFormsTest` failed 7, 5 and 3 of their 19 scenarios, on virtual machines whose host was taking up to half of the 32 cores, or beside other work.

**Causes.** Two were bugs of their own: [head-steps-back](head-steps-back.md), and a split just after a launch in which neither side sealed.
The other failures that we read were missed deadlines after a restart, or their consequences.

A scenario gives a node 8 slots and 5 s from its launch until finality is back. The protocol takes 4 to 6 slots of that, since a key that resumes [now passes for two rounds](restored-machine.md).
A Kestrel took about 6 s of one core to start, as the tests did not make the start-up cache that the archive has. With eight scenarios at once, starts took 16 s and more.

**Fix.**

- `kestrel run` no longer reads every other command's options first.
- `bin/test` makes the cache, as `bin/lab run` always did. With both, a start takes about 4 s of a core.
- On 32 cores three scenarios run at once, where eight did. No scenario's limits, timing, load or seed changed.

**Cost.** `bin/test` takes about seven minutes longer. It no longer tries, by accident, how nodes fare when scenarios starve each other; `overload` and `SimulatorTest` do that on purpose.
A machine that is three times slower than ours will still miss these deadlines.

**Test.** `ShortFormsTest` itself. It now keeps a failed run's record and logs, in `lab/target/short-forms`.

**A second cause, found later.** On busy cores the lab killed the rehearsed node after 10 s, while it was still writing its classes, so the archive had no cache, and its test failed once. A node that records now has two minutes to stop.

**A later tester** compared the changes by reading, and ran no scenario. This fix moved no short scenario's limit, deadline or seed, and `ShortFormsTest` asserts what it did.
