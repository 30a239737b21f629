# `export-of-all-wakes-moved-key`: a second export woke keys that had moved

**Found by** a tester of the operator's tools, at `4ade88f4`, on real processes.

**How it showed.** Two keys moved away. The whole machine was then exported, and that file imported, there or on its heir. In a split, two chains were finalized in 4 runs of 4.

**Cause.** That of [`switch-wakes-exported-key`](switch-wakes-exported-key.md), whose first cure gave all plain exports one purpose.

**Fix.** [Three more rules](../../decisions/signing/one-heir.md) of S11, in both clients.

**Cost.** An export that is taken back on the same node leaves the key untrusted until its claim is final.

**Test.** `MovingAKeyTest.aNodesOwnExportWakesItsKeyWithoutTrust` and `anExportThatRetiresAKeyRepeatsNoEarlierOne`.
