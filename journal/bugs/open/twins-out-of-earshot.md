# The second signatures that no rule can prevent

**Found by** the review that listed the bugs of `5d4a5efb`. It asked for an attempt or a proof for each.

Each proof gives two worlds in which one process has the same disks, clocks and messages. In the first, a promise makes it sign within some time. So it signs in the second, where that is a second signature.
No rule can therefore keep both promises, and the last column says what giving up the first would cost.

| Bug | It must sign here | So it signs here | To close it |
|---|---|---|---|
| `twin-heard-too-late` | All restart, finality needs its key (P40), and it has no twin | The same, but a copy of its machine starts too. All that either copy sends reaches the other's peers only after that time. Each hears t members, since heartbeats bind nobody | `auto_resume = false`. A restart of over a third then needs operators |
| `key-in-signer-and-single-node` | The same | The same, with a signer as the copy | The same |
| `unseen-rollback`, `restored-machine-forgets-signatures`, `other-ways-to-sign-twice` | It was stopped at the backup, and starts in a stall that needs it (P40) | It ran on after the backup, and signed for peers that are now out of reach. It was then restored with its mirror ([more](unseen-rollback.md)) | The same, or a mirror on another volume |
| A resumed snapshot | It was frozen, and finality needs it (P40) | It ran on, signed as above, and was put back | Only a record off the machine |
| `lost-chain-signs-and-accepts` | F is block n, and all restart (P40) | F had gone on. It and all that it hears were put back to when F was n, or say so | `auto_resume = false` |
| `false-word-votes-twice` | Its log lacks nothing, but its mirror is lost, and the operator runs `history trust` in a stall | The log is older than votes that are out of reach, and the operator does the same | Removing the command. A lost mirror on over a third would then end the chain |
| `failover-with-old-version` | It was cut off, has come back, and finality needs it (P40) | Meanwhile a standby of `25bae47e` took over, and is now cut off. Its echo in the chain is a random value, like any full node's | Refusing such peers, which would end rolling upgrades from that release |
| `failover` | It is on the smaller side of a split, with over f members. That side must make blocks | It is cut off with f faulty members, who send it just what those did. They also vote with its standby ([more](../open/failover.md#what-is-left)) | Letting only a quorum seal past the lease. No side of an even split would make blocks |
| `lost-log-time-goes-back` | It has lost log and mirror, and was admitted. It must seal some slot s at last, or a set whose members had all failed over would halt | Before the loss, a quorum's clocks had reached s, and it sealed s on a fork that no peer now has. The clocks were then set right | Never sealing after a lost log. Every failover would need a new key |

The first two assume that the twins share nothing but the network. Two that share a local mirror are now kept apart by [its lock](../open/old-folders-halt-the-chain.md): the second to start is untrusted.

The last two rest on choices of ours, and not on P40. Each takes faulty members or wrong clocks on a quorum, and its cure would cost every honest split or failover.
