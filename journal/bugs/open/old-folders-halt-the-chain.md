# `old-folders-halt-the-chain`: old data folders on over a third stopped finality for good

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Two of four validators came back with an old `data` folder, beside intact mirrors. Blocks went on, and nothing was finalized again.

**Cause.** A log that was behind its mirror became untrusted. Only a newly finalized block restores trust (S5), and that needed those very keys.

**Fix.** The mirror is a whole copy of the log (see `mirror-ignored`), so the log that takes it up is the one that a plain restart would find, and stays trusted (S10).
Raising only its floors would not do: a key that had prevoted could then neither repeat that vote nor precommit. An old mirror beside a still older log is now trusted too, which passes make safe (see `restored-machine`).

**Cost.** None beyond those two.

**What is left.** A log that is missing altogether stays untrusted, so over a third of those in one stall still need `history trust`, which is now safe beside an intact mirror.
A vote for a block that only the lost folders held still needs `history skip`.

**Test.** `OutageStoriesTest.oldDataFoldersBesideIntactMirrorsDoNotHaltTheChain`, and `SignerTest`. Four tests that expected an old log to be untrusted now expect it to equal the latest.

A second reader tried old folders and old mirrors in the runs of `restored-machine`, with no halt and no second vote, and found those four tests as strict as before.

## It came back, and is mended for local mirrors

The mend of [`shared-mirror-seals-twice`](../fixed/shared-mirror-seals-twice.md) distrusted every folder from before its key's last admission, since it has the same bytes as a replaced machine's. That [halted a scenario](all-faults-never-heals.md).
We had taken the same bytes for a proof. But the two differ in whether the later process still runs, and on one machine a lock shows that.

**Fix.** A process locks its key's term in the mirror (S10.1). An old folder that finds the lock's file, and no holder of any term, inherits the mirror's term and stays trusted. It then has all that was signed, and the later folder is the one that is kept out.

| Objection to a lock | Answer |
|---|---|
| A frozen process would keep its standby out | A standby locks its own, new term |
| An earlier version takes no lock | It leaves no file either, so nothing inherits from it |
| A network volume drops the lock of a suspended machine | Nothing inherits there |

We also weighed reading the mirror back after each signature, which needs no lock. A volume that caches reads would defeat it unseen, and every vote would pay for it.

**Cost.** Two empty files and one descriptor for each key, and one more sync of a folder at each claim and admission. Earlier versions ignore the files.
It brought [a second seal](../fixed/heir-seals-beside-living-holder.md), which is mended, and [a stall](../fixed/replaced-folder-takes-standbys-trust.md), which is not.
A copy of a working folder that is opened on the same local mirror is now untrusted. An old folder beside a later *copy* of its mirror is trusted, like a copy of the whole machine.

**Test.** `OutageStoriesTest.norDoThoseFromBeforeTheirKeysLastAdmission`, three tests in `MirrorTest`, and on real nodes `checks/bugs/stalls/`.

**What is left.** A mirror on a network volume. There a standby that is suspended, and will wake and seal, leaves the same files and the same free lock as one that has ended. `TermsTest.soItDoesBesideAMirrorOnANetworkVolume` is expected to fail.

## In Ordo

An old log now takes up its mirror and stays trusted, unless the two have different votes in one place. `ordo/test/folder.test.ts` shows both. Two tests that expected such a log to be untrusted now expect all that it had signed to be back.
`ordo/test/network.test.ts` ends a stall with such a log. Its older test, in which a rolled-back log must not end one, now loses the mirror too.

## That fix was undone

A tester found a third way to [the second seal](../fixed/heir-seals-beside-living-holder.md), which the cure did not close. A halt is the lesser bug, so S10.1 is gone from the spec and both clients, and this bug is open. Kestrel's attempt is in `d1b7ac16` and `e28db4e9`, and [Ordo's](../fixed/ordo-held-terms.md) has its own entry.
`TermsTest.aDataFolderFromBeforeTheLastAdmissionStaysTrusted` is again expected to fail.

A second reader compared the undone rule's files with `a0af39e1`. The spec's page on logs, and the signer's logs, mirror, disks and their tests, are the same.

## Why no cure is safe

Take a backup of a data folder. In one world the machine restarts, is admitted, votes, stops and is restored. In the other, a standby that was made from the backup is admitted on the same mirror, votes, and is frozen or cut off. Finality needs the key in both.

1. The starting process reads the same bytes in both. Its peers say the same too, for as long as the standby's messages reach only a member that keeps them.
2. To end the stall in the first world, it must seal or prevote a block with its own claim. So it does in the second, where the standby may wake, lack that block, and sign another. That is [the argument for a pair](untrusted-pair-stalls.md).
3. So a cure must learn that the standby has ended, or stop it, by the mirror alone. A lock or a fence does that only if the standby heeds it, on the very same folder, and the volume keeps locks and shows writes at once.
4. The starting process can check none of those. The standby may run an earlier version, the folder may be a copy, and the volume may be shared in a way that its kind does not show.

S10.1 tried to guess at the three from traces, and testers found three wrong guesses within an hour. A fourth trace might close the last of them. Nothing would show that it was the last.
Only the operator knows that no other machine runs the key, and `history trust` is how they say so. It is safe then, since the log has taken up its whole mirror.

**Tests.** `OutageStoriesTest.norDoThoseFromBeforeTheirKeysLastAdmission` and the restore in `checks/bugs/stalls/` are back, as expected failures. Another step there checks that `/health` names `history trust`, and that it ends this stall: on both clients, in a pair and behind sentries.
