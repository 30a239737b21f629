# Ordo asks each peer for bodies at that peer's own pace

**Problem.** On a link of 10 Mbit/s, under a chain of 2, Ordo [never caught up](../../bugs/fixed/slow-link-never-catches-up.md). Every answer was late, so each body was asked of every peer, and the copies filled the link.

**Options.** A cure must tell a full link from a silent peer, and give a liar nothing (N14).

| Idea | Verdict |
|---|---|
| Wait for as long as bytes come from the peer | Not built. A trickle of junk would hold a body back |
| Wait longer for a peer that has been slow | Not built. A member could earn a long wait by being late on purpose |
| Ask again only of peers with no request open | Tried earlier: level, but after 293 MB, since each new block still came three times |
| **Let a peer's slowness delay only requests to that peer** | Kept |

**The rule** is in `network/pace.ts`. A peer with an overdue answer is asked for no more bodies. And it is asked for what another still owes only once twice its own recent answer time has passed, since sooner it would not be faster.
On a full link all peers are slow, so the repeats stop. With one silent peer the others are fast, and are asked as before. No peer is held back for one that stands lower: a stranger, or a non-member.
The rule covers whole bodies, a block's missing transactions, and second requests for offered transactions.

**Result,** in one run with three Ordo peers and a start 28 MB behind: at most one block behind from 47 s on. By 65 s it had fetched 79 MB, of a chain of 44 MB. So some copies remain: the link was still full when the run ended.

**Tests.** `sync.test.ts`, whose last test was expected to fail, and `pace.test.ts`.
