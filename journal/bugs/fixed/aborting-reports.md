# `aborting-reports`: reports that aborted filled every block for nothing

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Eight offence reports, padded to 262 kB, filled 39 blocks in a row. Each aborted, punished nobody, and was admitted again. Payments waited, and the elections stalled for want of answers.

**Cause.** A report's limit of 4,000,000 did not allow for tolls (H5), so an offender could crowd the paths that its punishment writes. Offences also ranked level with members' answers.

**Fix.** The longest of those paths went when the queue became one value. To close the kind, the limit is now 24,000,000, which covers a branch at every nibble of every path that a report touches, however long a search that took.
A member's answer ranks one above an offence, so that reports which do succeed cannot keep it out either.

Both cases as they were found already passed once that path had gone, so only the test below shows the rest.

**Cost.** A block needs 24,000,000 of fuel to spare for a report, though only what is used counts. Each liable key can still put one large report in a block for free, and loses its seat by it.

**Tests.** In `runtime/test/slashing.test.ts`, "no report runs out of fuel, though there is a branch at every nibble of its paths", and the priorities in "two precommits conflict too".

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
