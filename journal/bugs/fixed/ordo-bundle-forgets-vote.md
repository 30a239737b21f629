# `ordo-bundle-forgets-vote`: damage passed for a power cut

**Found by** the author of [the bundles](../../decisions/ordo/ordo-voting.md), who recorded it as their cost. A test now shows it.

**How it showed.** The newer file of the mirror's bundle was damaged, and the data folder was one vote old. The log opened trusted, without that vote.

**Cause.** Ordo took any unreadable file of a bundle for a torn write, whose vote was never sent. Damage to a finished write looks the same.

**Fix.** A torn mirror vouches only for a log that is ahead of its intact part, and so shows the change that was torn (S10). A torn bundle is dropped at the next write of the mirror, so that it is held against the log only once.

| Option | Why not |
|---|---|
| Write both files for each vote, one after the other | A third sync in a row, for every vote |
| Write the second file without a sync | A power cut brings the bug back |

**Test.** `folder.test.ts`, "damage to the mirror's last vote untrusts a log that is just that vote old".

**Cost.** After an unclean stop, a key needs a new admission if the older file is damaged, or if the power failed in the middle of the mirror's write and before the log's. Of a node's several keys, so do those that the torn change did not concern.

## Sharing a mirror

The same change made Ordo follow S10's rules for a mirror that several data folders share. Two faults were Ordo's own:

- A bundle was named by the data folder's path and keys. Two machines with the same settings overwrote and deleted each other's. Each process now adds a random part.
- A key's file was read, synced and renamed with no regard for another writer. It is now read again just before the rename, and each save checks afterwards that the file still names its bundle.
  Two renames within microseconds of each other can still hide one process's last vote from the mirror until its next save. A lock would close that, but a frozen machine could then stop its standby.
