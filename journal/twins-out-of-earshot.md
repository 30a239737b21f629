# The second signatures that no rule can prevent

**Found by** the review that listed the bugs of `5d4a5efb`. It asked for an attempt or a proof for each. These are arguments, and nothing was built.

Each rests on one fact. After a restart of all, no claim can become final until some keys sign on their logs' word. So a process with a trusted log, which hears t members vouch, must sign after a finite wait.
Any process that gets the same inputs then signs too.

| Bug | The same inputs | What would close it, and its price |
|---|---|---|
| `twin-heard-too-late` | Whatever the wait, a twin's heartbeat can come later. Until then the process is as one with no twin | `auto_resume = false`. A restart of over a third then needs operators |
| `key-in-signer-and-single-node` | The same, with a signer as one twin. It takes two trusted logs, so one was copied, or trusted falsely | The same |
| `unseen-rollback`, `restored-machine-forgets-signatures`, `other-ways-to-sign-twice` | A machine that is restored with its mirror is as one that was stopped at the backup ([more](unseen-rollback.md)) | The same, or a mirror on another volume. Nothing helps a resumed snapshot, which sees no start |
| `lost-chain-signs-and-accepts` | One that has lost all record, and hears only members as far behind, is as one in a restart of all | The same |
| `false-word-votes-twice` | `history trust` is for a log that the node cannot judge. If it could tell a false word from a true one, it would need none | Removing the command. A lost log in a stall would then end the chain |
| `failover-with-old-version` | A standby of `25bae47e` leaves no claim, so the chain is as one on which the key was merely down. That release cannot be changed | Refusing it as a peer, which would end rolling upgrades from it |
| `failover` | Faulty members that back a replaced process are as the smaller side of a split ([more](failover.md#what-is-left)) | Letting only a quorum seal past the lease. No side of a split would make blocks |
| `lost-log-time-goes-back` | Nothing bounds how far ahead a quorum's wrong clocks once were, so no slot floor covers every seal of a lost log on a fork that was lost too | Never sealing again after a lost log. Every failover would need a new key |

The last two are choices rather than laws. Each takes faulty members or wrong clocks on a quorum, and its cure would cost every honest split or failover.
