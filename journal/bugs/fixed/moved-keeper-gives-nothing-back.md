# `moved-keeper-gives-nothing-back`: an export forgot whose copies it held

**Found by** a tester of payments, at `5d4a5efb`.

**How it showed.** A node lost its data, and its keeper changed client meanwhile. The recall got an empty page, though the keeper had the payment.

**Cause.** A line of an export has no place for names.

**Fix.** An export has a second file, with the names and the exporting node's identity. The importer becomes that identity's heir, and says so when it is probed with a GetKept of a special form.

| Not chosen | Why |
|---|---|
| A sixth field | Earlier versions refuse the line |
| Moving the identity with the copies | The export would hold a secret, the old node may run again, and the new one may already be a keeper under its own |
| A name for each keeper, so that a page proves itself | An heir whose copies have all been finalized has only an empty page, which proves nothing |

**Cost.** A second file to carry. If it is left behind, a recall waits for its operator, and answers nothing wrongly.

**Test.** `LostDiskNonceTest.aKeeperThatHasMovedWithAnExportStillGivesTheCopiesBack`, and `AcceptedCommandTest`.
