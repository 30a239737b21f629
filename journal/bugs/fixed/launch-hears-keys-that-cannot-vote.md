# Before a launch, keys that cannot vote counted as heard

*2027-01-10, at `9325c9d4`*

**Symptom.** Two of four founders forgot `kestrel genesis launch`. Every Kestrel said "Heard 4 of 4 validators, and finality needs 3" until slot 0, and the launch then stalled.
Only a forgetful Kestrel's own condition, `not_launched`, told of it. A forgetful Ordo logged nothing. Stopping those nodes, running the command and starting them cured it, and nothing was lost.

**Cause.** Keys sign no heartbeat before slot 0, so `LaunchReport` counts the keys that peers have proved. A proof says nothing of the key's log.

**Cure.** Before slot 0 a node proves no key whose log is untrusted (spec N3), and does not count such a key of its own. From slot 0 it meets its peers again, one at a time, to show them the key.
A founder on 0.2.0 still proves every key.

| Other option | Why not |
|---|---|
| Refuse to start before slot 0 with a member's key that has no history and no launch | A standby, or a node with `auto_resume` off, could not start before a launch, as it can in 0.2.0. The spec allows it all the same |
| Take any start before slot 0 for a launch | A clock that is set back would then make an empty log trusted |
| Sign heartbeats before slot 0, which would also pass through sentries | A heartbeat is held only near the current slot, so both clients' rules for holding would change |

**Test.** `HealthTest.aFoundingKeyThatWasNotToldOfTheLaunchIsNotHeardUntilSlotZero`.
