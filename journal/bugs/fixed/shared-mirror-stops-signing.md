# `shared-mirror-stops-signing`: one of three nodes on a mirror stopped signing, with no fault

**Found by** a tester, at `4ade88f4`.

**How it showed.** Three nodes with one list of keys shared a mirror. After some hundred rounds one stopped signing, with a `NoSuchFileException` from a rename.

**Cause.** It lost a race to take over a file, whose writer then wrote that name again. Seeing the name, it took the failure for its disk's. `MirrorFolder.read` likewise took such a file for damaged.

**Fix.** A file that is absent when it is renamed or read is a lost race, whatever the listing says afterwards.

**Tests.** `SharedMirrorTest`.

**Cost.** None. Such nodes still write a snapshot for each vote.
