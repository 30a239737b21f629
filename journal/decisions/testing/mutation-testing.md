# Mutation testing, and a list of what survives

*2027-01-05*

**The problem.** A review planted 23 one-line bugs, and seven harmful ones passed every test. Planting more by hand would only have found the next seven.

**What we did.** We ran PIT on the code that decides validity, finality, freshness, signing, joining and slashing, and our own tool on the program.
A quarter of Kestrel's 7,189 mutants survived, and half of those in sync and in joining. [The results](../../../docs/results/mutations.md) have the counts.

We expected bugs, and found none. The code had its checks, but nothing held them there: the tests had liars who lied in every way at once, so any one check could go and another still caught them.
The new tests are mostly tables in which exactly one thing is wrong, with a row in which nothing is.

| Choice | Other options | Why |
|---|---|---|
| A list of survivors by method, with a count and a reason | Marks in the source; a least percentage | Line numbers move, and marks clutter the code. A percentage lets a new hole hide behind a new test. A count can hide one too, but only within the methods of its own line |
| A kind named `open` | Calling all the rest harmless | 462 survivors have no test and no good excuse. Listed, they still keep the number from growing |
| The JVM's flight recorder shows which paths were synced | A file system behind an interface; `strace` | It needs no change to the code, and runs in the process that is being mutated. It cannot see RocksDB's own syncs |
| Leave out the simulator and three slow random tests | Run everything | Each survivor pays for every test that reaches it, and what only a random run notices has no test that names the rule |

**What failed.** We deleted `State.contains` as dead, because no test reached it, and broke the lab, which uses it. Shards of equal code took from 14 to 31 minutes, since a survivor in the trie meets nearly every test.
PIT reports in order, so one slow class holds back all results after it, and we had to cut the last run short. It then marked the untried mutants as errors, which our script at first counted as kills.

**The last open survivors.** Of the last 80, 34 were in a joining node's connections, which could be tested only through real sockets and real seconds.
Waiting out 20 s in a test was the other option. We moved the rules into `SyncLinks`, which is handed its network and counts ticks, and its new tests take about a second.
Classes that had changed since the list was made had 26 new survivors that needed a test, so a list ages in hours while the code moves.
