# `rehearse-skips-validate`: a rehearsal passed a program that refused every transaction

**Found by** a tester of the operator's tools, on real nodes. Rank 2.

**How it showed.** A program whose `validate` aborts was "Passed". After the upgrade nobody could pay, or replace it.

**Cause.** A rehearsal only built blocks, and no block calls `validate` or `nonce` (X7).

**Fix.** It now asks both about the transactions that each rehearsed block took. Blocks with no transactions still show nothing of them, which the guide says.

**Cost.** A rehearsal makes two more calls for each transaction. That was not measured.

**Test.** `UpgradeRehearsalTest`.

**A later tester** rehearsed on real nodes a program whose `validate` aborts, and one whose `nonce` does. Both failed, and the sound one passed.
