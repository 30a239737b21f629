# Before a launch, keys that cannot vote count as heard

*2027-01-10, at `9325c9d4`*

**Symptom.** Two of four founders forgot `kestrel genesis launch`. Every Kestrel said "Heard 4 of 4 validators, and finality needs 3" until slot 0, and the launch then stalled.
Only a forgetful Kestrel's own condition, `not_launched`, told of it. A forgetful Ordo logged nothing. Stopping those nodes, running the command and starting them cured it, and nothing was lost.

**Cause.** Keys sign no heartbeat before slot 0, so `LaunchReport` counts the keys that peers have proved. A proof says nothing of the key's log.

**Options, none tried.**

- A node refuses to start before slot 0 with a member's key that has no history and no launch. Then a key that is heard can vote. Scenarios that start nodes on empty disks would have to be looked through.
- A node proves no such key until slot 0. That changes what sentries and routes see.

It has no test yet.
