# How Ordo writes a mirror that another process shares

**Problem.** S10 says that a write takes nothing from a mirror, even what another process has written meanwhile. Ordo read a key's file, synced a draft, looked at the file again, and renamed the draft.
A process that froze between the look and the rename undid all that was written meanwhile. Two tests showed it, by holding up that rename:

1. Another data folder's seal was gone from the mirror.
2. A copy of a running node, with the same path, started and froze. It then left the original's bundle out of the key's file, with a vote that it had not read.

| Option | Verdict |
|---|---|
| A lock | A frozen holder would stop the standby, which is the very case that a standby is for |
| A new file for each write, merged by readers | Sound, but a new stored format, which 0.2.0 cannot share. Concurrent files also need a rule for `trusted` and `retired` |
| Numbered generations, made with `link` | The same objection |
| **Each writer deletes the others' drafts before it reads** | Chosen. No stored byte changes, and nobody waits for anybody |

Only the last was built.

**Why it is enough.** A writer makes its empty draft, deletes all other drafts of that key, reads, fills and syncs its draft, and renames it. Of two that overlap, the one that lists the folder later sees the other's draft, unless that is renamed already.
So either the other's rename fails and it begins again, or this one reads what the other wrote. A random wait keeps two from undoing each other for ever.

**Bundles.** A vote goes only to the voter's own bundle. So after each, the voter deletes the drafts that might leave that bundle out.
Deleting every draft would starve a writer whose sync takes longer than a round. So only a first try may leave a bundle out, its draft's name says so, and a voter deletes only those.

**Cost.** One listing of the mirror's folder for each save. It was not measured.

**Limit.** A process of 0.2.0 deletes no drafts, and its own are left alone, since it would stop if one went. Beside it, the second look is all that there is.
