# `excused-failures`: tests that excused what the brief does not (partly open)

**How it showed.** By reading the history: several fault tests had been loosened after they failed.

| Excuse | Now |
|---|---|
| The simulator excused second signatures by twins and restored machines | Narrowed as each way was closed: see [other-ways-to-sign-twice](other-ways-to-sign-twice.md) and [restored-machine](restored-machine.md) |
| `evicted-handover` evicted nobody | It evicts two members, and fails if it does not: see [evicted-handover-late](evicted-handover-late.md) |
| `all-faults` lost its bound on lost transactions | Open. That figure also counts rivals and payments that expire in the stall, so it needs a count for each stream |
| `tipping-transfers`, `backdated` and `transfers` do not judge ordinary payments | Open. They would fail: a flood of transfers left 11% of payments unfinished, and nothing tells it from wallets |
| `accepted-is-kept` can miss a loss | Open, and not worked on. `bin/promises` looks up every accepted payment |

**Test.** `ScenarioTest.floodsAndFaultsAreHeldToTheirBoundsOnPayments` is expected to fail. It shows only that the bounds are missing.
