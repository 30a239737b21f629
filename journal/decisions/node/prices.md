# Making peers pay for what they cause

**The problem.** At `96f1a63` a peer had five separate allowances, each counted in bytes or messages and each renewed by
reconnecting. Three attacks went round them. Each was run once before this change and once after, on a shared machine.

| Attack | Before | After |
|---|---|---|
| A stranger plants unsealed headers, then sends 74 kB/s of Status | No block finalized in 12 slots; the consensus thread at 100% | 6 in 6 slots; the thread at 2% |
| A member announces one pooled transaction 20,000 times | Three Kestrels of three ran out of heap | None did, and finality went on |
| Strangers send unasked answers full of empty transactions | The victim ran out of heap after 440 MB | 10 blocks in 10 slots, under 7,904 MB |

**The choice.** There is one `Ledger`, with the `Prices` in one file. A charge goes to the connection, to its payer and, for a
stranger, to all strangers together. The payer is the member whose key was proved, or else the address. A peer in debt is not read
until it has paid. The transport decodes at most 16 messages or 64 KiB of one peer ahead of the engine, so peers take turns.

We weighed these against it, without building them:

- *Timing the work.* It needs no estimates, but the engine would read a clock, and a busy machine would put honest peers in debt.
  The prices are round guesses that have not been calibrated.
- *Pausing or banning a whole address.* Test networks and hosting firms put honest nodes beside attackers. So a connection is held
  back only by its own debt, and its prices rise while a shared balance is overdrawn. An offence is a fine on the address. An
  honest stranger that connects from an overdrawn address does get no place until the debt is paid. A member is not affected.
- *One budget for everything.* When pools are full, honest peers' transactions are refused, and their votes would then wait.
  There are four budgets, and only work pauses reading.
- *A cap on places for each address.* It would break a network on one machine. One address may fill the places, and loses them
  one by one to newcomers from elsewhere.

**The fuzzer.** In `CostFuzzer`, two strangers and a member attack the real engine and decoders while honest peers finalize a
block in each slot. Cost is counted in bytes allocated, sent and stored. With 2 honest peers and runs of 6 slots it found nothing
in 2.5 million messages. With 20 peers, a tighter bound and runs of 30 slots it found a cost that came long after its input:
gossiped dead addresses had the dialler go through its book of 4,096 without rest. We first blamed the search for missing headers,
and pacing that did not cure it. A profile of allocation named the dialler, which now rests in proportion to its book. After that,
80 runs of 30 slots passed, with 5,666,010 hostile messages:

```sh
bin/mvn -pl kestrel/consensus -am -Dtest=CostFuzzerTest -Dsurefire.failIfNoSpecifiedTests=false -Dfuzz.runs=80 -Dfuzz.slots=30 test
```

The short form failed, as it should, with the check of a body's size removed, and with unasked answers decoded. Chance did **not**
find planted headers, so the test now also plays that attack from a script. The fuzzer does not see work that allocates
nothing, such as checking a signature, and it has no disk, no heartbeats and no change of set.

**Not covered.** The simulator counts peers in debt but does not pause them. In 2,000 runs there were none.
