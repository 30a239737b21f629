# A cold Ordo

**Problem.** A restart should be short: at most 7 s from the start to the first vote, on two cores. The time after crashed validators return also sets a crash's p99.

**With no load** an Ordo voted 2.6 to 2.9 s after its start (`c2eda207`, three runs), so at first nothing was changed.

**Under load** it took 10.9 s. One Kestrel held 590 keys at 1,500 payments a second, on the fast preset. An Ordo with ten keys and two cores of its own was killed, and started again after 2 s.
Each column is one run on a crowded machine, which was quieter in the second. So only the row of the rest is surely the change's.

| Seconds | Before | After |
|---|---|---|
| Until it listens | 2.1 | 1.4 |
| Until its first import has ended | 1.5 | 0.8 |
| Importing, until it is within 2U | 3.1 | 1.2 |
| Resting after that | 2.0 | 0 |
| Listening for a twin, and being admitted | 2.3 | 1.6 |
| **In all** | **10.9** | **5.1** |

- **It rested for 2U after it had caught up,** to have time for the next justification. Above a head of the last 2U there can be no block that far ahead, so it now stops at once. Listening for a twin begins only then (N13).
- **The program is compiled while it dials,** and not in the first block.
- Both columns have two earlier changes. The sr25519 library is loaded at need, which had cost each of four threads 270 ms. The newest 128 MiB of tables are checked eight bytes at a time, which was not timed.

**What stands in the way.** A cold import takes 190 to 270 µs for a payment, most of it in signatures that no pool has seen and in code that V8 has yet to compile. So at 4,000 a second two cores would gain slowly on the chain. That rate was not run, nor a large database.
Reading a journal of 24 MB of kept payments took about half a second, in a profile.
