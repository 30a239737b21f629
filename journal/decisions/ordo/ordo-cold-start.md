# Whether Ordo's start needs work

**Problem.** A cold restart should be short: at most 7 s from the start to the first vote, and at most 12 s with no finality after half of the keys were down for 2 s.

**Method.** Two Ordos with two of four keys each, on the fast preset, with no load and a chain of a few hundred blocks. One was killed, and started again after 2 s.
Both shared three cores of a machine whose load was near 100. The build was `c2eda207` with later changes to other parts, before rolls and before programs ran on threads.

| Run | Listens after | Keys are voting after | No finality for |
|---|---|---|---|
| 1 | 1.5 s | 2.6 s | 9.1 s |
| 2 | 1.6 s | 2.8 s | 9.3 s |
| 3 | 1.9 s | 2.9 s | 9.5 s |

**Decision.** Nothing was changed. Under a third of the gap is the start itself, and over 4 s pass after the keys have resumed. That part was not traced.

**Not measured.** A start under load, or with a large database. A start checks the newest 128 MiB of tables before it opens them, which would be the first thing to look at.
