# One machine for a slow disk and for scripts

F9 fires one rule at a time, and a signed vote is held before the next. A real node waits for three
syncs in between (S3). Testing one implementation and running another would make the scripts worthless.

## Options

- **Carry on while the disk works**, and track which later decisions rest on unsigned votes. It could
  overlap a few syncs, and every rule would gain a second case. Not built.
- **One write at a time.** Chosen. While a write is outstanding, inputs are still taken in and blocks still
  executed, but no later rule fires. That is F9 with several inputs taken first, which F10 allows. The
  conformance target answers each effect before the next rule, and gets F9 exactly, from the same code and the real signer.

The core asks for the signatures only once it has heard that the votes and blocks are durable, so no
driver can get S3's order wrong. F moves only once it is durable, so nothing that the core shows can be
lost. Building is the one slow effect that holds nothing up; B7 is checked again when it is done.

The cost is that a slow finalizing delays the next vote, which needed it durable anyway, and the next seal, which did not.

If a twin's vote arrives (S6) while the disk is busy, the vote already chosen is withdrawn. The spec
would allow signing it, but that would be equivocating knowingly.

## The log

All of a node's keys share one file, so a batch is one append and one sync, and the same again for the
mirror. A torn last record must be dropped silently, or every power cut would need an operator. But a
damaged last record looks the same. That is safe for a vote, which the mirror remembers, and for a slot,
which is no longer fresh. It is not safe for a change that takes trust away or retires a key, so those
rewrite the whole file by rename, and a file whose first record is bad is refused.

Setting the flag is not enough for `history trust`: with the mirror ahead, the next start would take the trust
away again (S10). It raises the floor to the mirror's position, which also rules out the forgotten votes.

## Resuming at 2T

The early model resumed silent keys at the start of a slot. S8 does so from 2T into the slot, when that
slot's heartbeats have had time to arrive, rather than waiting for the next one. The difference was not measured.
