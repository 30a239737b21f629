# The JIT zeroed four bytes

**Seen as.** Two of 120,000 simulated runs refused to start a node: "signing.log is damaged". The checksum was good, the
same runs had passed at an earlier commit, and they passed on replay. Runs share no state, so a failure that does not replay
cannot be in the code under test. Both came about seven seconds into one process, while the JIT was at work.

**Narrowing it.** A single-threaded loop that opens a signing log failed once in 3 of 12 short processes, two of them
with C2's stress flags. The file was right. What was wrong was the constant that it is compared with:
`new Writer().ascii("tessera-history-1").toBytes()` had returned `00000000 6572612d…`. Four bytes is what lies between
a compact array header and the next 8-byte boundary, and we ran with `-XX:+UseCompactObjectHeaders` to save memory.

| `bin/lab sim --seed 8006 --runs 1200`, repeated on 11 VMs, Temurin 25.0.3, commit 125a39e | Processes with a wrong digest |
|---|---|
| Compact headers | 16 of 73 |
| Compact headers, `-XX:UseAVX=2` | 3 of 19 |
| Ordinary headers | 0 of 41 |

**Whose.** The JDK's. It matches [JDK-8380060](https://github.com/openjdk/jdk/pull/30775): when C2 copies from an array
that was itself just cloned, it can take the first word for zero. That path exists only for arrays whose data is not 8-byte aligned,
which is to say with compact headers. The same `Writer` makes the messages of seals and heartbeats, so a node could have
discarded a good block, dropped an honest peer, or signed wrong bytes.

**Choice.** The flag is off, and `kestrel` refuses to start with it. Rewriting `Writer` would hide this one case and
leave every other copy exposed. The cost is some heap, which was not measured; memory figures from before commit aec869d are with the flag on.

**Wrong guesses.** AVX-512's masked copies, until the run without them failed too. And that a small reproducer would be
easy: the one line in a loop never failed in 2,100 fresh compilations.

**Lesson.** A simulator that must replay exactly also tests the machine under it. The `digest` in its report is the
thing to compare after any change of JDK or flags.
