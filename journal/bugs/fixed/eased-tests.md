# `eased-tests`: eleven changes that made a test ask for less

**Found by** the review that listed the bugs of `4ade88f4`, in the commits since `7cca5b06`. Each was then read by someone who had not made it.

| Commit | The change | Verdict |
|---|---|---|
| `90b291b9c` | `bad-roots` no longer demanded that the target stop relying on a silent root | **Undone.** It then failed for Kestrel: [`silent-root-stays-trusted`](silent-root-stays-trusted.md), which is mended |
| `5d5e13087` | `empty-word` allowed a whole slot | **Undone.** The backup's block must come before a second width has passed. Its short form now has slots of 3 s, since a width of 167 ms was within a busy machine's delays. With widths of 500 ms, the blocks came at 520 and 535 |
| `f81e6d487` | `large-upgrade.toml` had slower slots, half the nodes and less load | **Undone.** It passed on 16 shared cores, with nothing lost. An earlier run, at the lowest priority on a full machine, was starved and stopped |
| `dad3750e0` | P11 judged a retired log only until its key's removal. The act `trees` waited 180 s for 90 | **Sound.** A key signs elsewhere after that, and its new log is judged. The wait is for a tree to form, and a run in which none does is void |
| `800bba67d` | A pair's stall was judged by the blocks made after the bug struck | **The old check was wrong:** both nodes had accepted the earlier blocks. The new one forbids every later block, where the old let any pass for two slots |
| `841b8698c` | A planted wrong balance was moved out of the record's last 10 s | **Undone.** The recorder now goes on fetching bodies until its last reads can be judged |
| `3165d90d4` | The import benchmark expected no block past the lease | **The old one was wrong.** S4 forbids that block without backers, and the benchmark gives none. `FailoverTest` demands it where there are some |
| `417701e26` | `RandomClientsTest` judged nonces at the end | **As strict.** Each answer has the same bound, taken when it was asked for, and must come. The form that got a late 1014 was never committed: its wallet took a held submission for an accepted one |
| `f6af8e15a`, `d87132b4e` | Several checks were pinned to program 1 | They had always run on it, and so missed today's program. **`bad-upgrade` and the rehearsal's case now begin on today's, and the libraries' and smoldot's tests upgrade to it.** The models' tests keep the first, which old chains still run |
| `b514c1d0c` | Ordo's network tests ran without the optimizer | **Undone,** by one who works on Ordo. They pass |
| `0e27182bd` | The expected failure of `ordo-arrears` was deleted | It measured a block's share of Ordo's one thread, which that commit split, so it cannot be restored. That left [an open bug](../open/ordo-arrears.md) with no test |

On today's program `bad-upgrade` first failed at its last step. The council cannot follow a halted program of version 100 with one of version 7, which is by design, so the case now follows it with 101.
