# One fetcher, and a narrow view of consensus

**Problem.** Five classes of sync each held the table of open requests, and four of them checked a peer's room in their own way. Three built the same request for headers. All could call any of the 72 members of `Consensus`.

**Choice.** `Fetcher` now makes every request. It holds the open requests and the window of bodies, and makes the lookups, and all three are private to sync. Its callers say only what they lack, and who claims it.
Sync reads consensus through `SyncView`, with 16 questions, and feeds it through `SyncInputs`, with 6. `PurityTest` fails if sync names `Consensus`.

**Not done.** We thought of one table of wants, with one loop for headers, bodies and justifications. But each judges an answer differently: a short page of headers ends a peer's turn, a short run of bodies renews it, and a justification ends it only by its effect.
Those differences are N14's defences, and would have come back as flags. Headers and justifications stay outside the window too, since a window that made-up headers could fill would let them hold up real ones.

The code is no shorter for it, and no behaviour changed.
