# Small holes

**Found by** the review that listed the bugs of `eb5758e0`.

Each of these takes a local user, or a faulty member, or only spoils a log.

| How it showed, and why | The fix | Its cost | Its test |
|---|---|---|---|
| A node logged every peer that misbehaved, however often it came back. The signer did the like for refused connections, and now thins those out too | `LogAllowance`: 100 such lines, and then one in 10 s | In a flood, a true refusal may show only at DEBUG | `StrangersInTheLogTest` |
| A message that quotes a stranger, as TLS's errors do, could hold a newline, and so forge a line | The plain log prints control characters as `?` | A message is always one line | `StrangersInTheLogTest` |
| Any local user could open `data/signing/lock` or a database's `LOCK`, hold a lock on it, and keep the node from starting | Only the owner can open them | A signing lock that an older version made keeps its mode | `FileDiskTest`, `StoreTest` |
| One client could hold all 64 connections of the status page, since the JDK's server cannot be told whom to close | `PageServer`: a newcomer takes the oldest place of the address that holds most | Each request takes a new connection | `StatusPagePlacesTest` |
| By reading: `VoteGossip` remembered every ballot of a far round that a peer asked for, and a faulty member can make those without end | It notes none past the next round | A few votes may be sent twice | `WantsTest.votesOfFarRoundsThatAPeerAsksForAreNotRemembered`, which failed without it |

**A later tester** beset a real node's status page with up to 200 silent, dripping, unread or malformed connections, from one address or 60, and all 200 honest requests were answered, the slowest in 0.4 s. Another only read the change to `VoteGossip`, and found no fault in it. The other holes were not tried.
