# `upgrade-with-broken-metadata`: the chain took metadata that no client could read

**Found by** reading the program. An upgrade with no metadata at all had been seen to stop indexers for good.

**The cause.** `upgrade.schedule` looked only at the first five bytes of the section.

**The fix.** It walks the whole of `tessera_metadata`, and of `tessera_metadata_v15` if there is one, and fails with `NoMetadata` unless both decode. A running chain gets that with [version 4](outbid-newcomer-locked-for-ever.md).
A check in the council's commands alone would not do, since a member can send the call from any wallet. No check can show that metadata which decodes is true.

**What it cost.** The call's weight is as it was. Scheduling version 4 under a council of 16 uses 15.6 of its 18.0 million fuel. A large program that is nearly all metadata could pass its limit, and would then not be scheduled.
A format after 15 must go in a section of its own.

**The test.** "an upgrade is scheduled only if clients can decode its metadata", in `runtime/test/upgrade.test.ts`. It also changes 80 bytes at random, and has polkadot.js decode whatever the program takes.
