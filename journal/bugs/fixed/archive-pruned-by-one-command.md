# `archive-pruned-by-one-command`: a forgotten setting deleted an archive's states

**Found by** a tester of storage, at `5d4a5efb`.

**How it showed.** An archive ran with `--set storage.archive=true`. `kestrel init` without that flag said "Ready", and the old states were gone. So they were after `join`.

**Cause.** Only the settings said what a folder keeps, and a store prunes as it opens.

**Fix.** The chain's database notes how many states and bodies it keeps (`Retention`). A store that has finalized a block refuses to open with less, and names the setting. `init --discard-history` and `join --discard-history` lower the note.
An archive of an earlier version has no note, and is known by its whole index of transactions. A large `kept_blocks` of an earlier version cannot be told from a pruner that was behind, so it is guarded from its first start on.

We did not let the note override the settings silently: a disk would then fill for a reason that no file shows.

**The same mistake elsewhere.** Two more starts destroyed data before they refused or began anew.

- With `chain/state` missing, every file of rows was deleted as rubbish from a crash. That now waits until F's state has been found.
- With `chain/chain` missing, all states were deleted. That folder is now refused.

**Cost.** Keeping less takes one command. One new record, which earlier versions ignore.

**Tests.** `OpeningTest`: `aForgottenSettingIsNamedAndCostsNoState`, `anArchiveOfAnEarlierVersionIsKnownByItsIndex` and `aStartWithoutOneDatabaseDeletesNothingOfTheRest`.

**A second reader** found the changed tests of the store as strict as before, but for one gap: none showed that a start still deletes stray rows. `OpeningTest` now does.
