# One validator among 599, at `9325c9d4`

`bin/lab bench member` at 4,000 payments a second, for 30 s after 30 s of warm-up, with seeds 6601 to 6603. The machine was an otherwise idle AMD EPYC of 32 cores.
Three runs went side by side, each with ten cores for the node and the lab. The lab was always that of `9325c9d4`. Each cell gives the three seeds.

| Node | | `9325c9d4` | `7cca5b06` |
|---|---|---|---|
| Ordo, slots of 300 ms, mesh | To the prevote, median, ms | 133.5, 131.0, 149.8 | 727, 269, 329 |
| | Prevotes missed, of about 98 | 0, 0, 0 | 89, 28, 38 |
| | Main thread, cores | 0.55, 0.56, 0.61 | 0.98 |
| Ordo, slots of 300 ms, feed | To the prevote, median, ms | 125.2, 123.9, 137.3 | 215, 184, 192 |
| | Prevotes missed | 0, 0, 0 | 12, 2, 5 |
| | Main thread, cores | 0.35, 0.34, 0.39 | About 0.9 |
| Kestrel, slots of 500 ms, mesh, ten keys | To the prevote, median, ms | 45.7, 49.0, 46.6 | 56, 49, 48 |
| | To the announcement, median, ms | 53.8, 56.0, 49.0 | 64, 51, 52 |

[The current figures](../../docs/results/member.md) are of a later commit.
