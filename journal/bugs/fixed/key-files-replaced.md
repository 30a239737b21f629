# `key-files-replaced`: a new key could replace the only copy of an old one

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** `validator new-account` was left at its password prompt while the account was made in another terminal. Once answered, it replaced that key. One failed `stat` did the same, to an account or to a node's identity.
A power cut lost an identity that had just been printed, and that a pair pins.

**Cause.** Each looked whether the file existed, and later renamed a draft over it. `Files.exists` is also false on any error. The identity's folder was never synced.

**Fix.** The creation itself now refuses a name that exists. An account's key and an empty seed file are created exclusively. An identity is linked into place, so that a power cut cannot leave half of one, and its folders are synced.
A folder of keys that cannot be examined is now an error, and no longer taken for empty.

**Cost.** An identity's folder must allow hard links. A crash in `new-account` can leave an empty file, whose address was never printed.

**Tests.** `AccountFileTest` and `IdentityTest`. No test in the project sees the sync of the identity's folder.

**A second reader** found a twin. Of eight `keys import` commands, run four at a time on one seed file, all reported success, and three of the keys were not in the file. It had also become readable by others.
Each had read the file and written it anew. That is now done under a lock, in a file beside it, and a command that finds the lock taken is refused. See `KeystoreTest.aSeedFileIsNotChangedWhileAnotherCommandIsChangingIt`.

## In Ordo

Two commands that made Ordo's identity at once could each print another, and only the later was kept. The file is now linked into place, which fails if there is one, and read back. The last test in `ordo/test/disk.test.ts` shows it.
