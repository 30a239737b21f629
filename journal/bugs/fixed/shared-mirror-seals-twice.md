# `shared-mirror-seals-twice`: a shared mirror made a replaced machine trusted

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** A machine died, and an empty standby on the same mirror took over. The old machine then rebooted on the other side of a split. Both sealed, and the key was slashed.

**Cause.** The spec's. A log took its mirror's greater term and stayed trusted (S10), so the standby's claim was no longer foreign to it.

**Fix.** A log loses its trust if its mirror has a greater term, or has both a claim and a signature that the log lacks. A trusted log takes no claim from its mirror. Terms and claims go to the log first, so that a crash does not look like this.

**Both cannot be had.** Take a backup of a data folder. In one history the machine restarts, is admitted, votes, and is restored to the backup. In the other it stops, and a standby that was made from the backup is admitted and votes.
The starting process reads the same bytes in both. In the second it must not resume, since the standby may be sealing out of earshot. So it cannot in the first.

| Other cure, by argument | Why not |
|---|---|
| Name the folder or the machine in the mirror | A standby made from a backup or an image has the same name |
| Lock the mirror | A network volume drops the lock of a suspended machine, which then wakes and seals. A frozen process would keep its standby out |
| Distrust on any unknown claim | A copy that is started for a moment draws one, and would cost the working log its trust |

**Cost.** [`old-folders-halt-the-chain`](../open/old-folders-halt-the-chain.md) came back for folders from before their key's last admission. A lock has since mended that where the mirror is local. A claim or an admission waits for two syncs in a row. Votes and seals do not.

**Test.** `MirrorTest.aReplacedMachineGetsNoTrustFromAMirrorThatItsStandbyShares` and the test after it, and `OutageStoriesTest.aReplacedMachineThatSharesItsStandbysMirrorStaysSilent`.

**A later tester** found two stalls that this fix had brought, both mended: [a repeated move](repeated-move-untrusts-on-shared-mirror.md) and [a slow rewrite](slow-rewrite-lowers-shared-mirror.md). Reading the changed tests, it found two weaker than the new rules demand, which were then tightened.
