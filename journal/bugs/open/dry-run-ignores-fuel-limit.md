# `dry-run-ignores-fuel-limit`: `dry_run_call` says that a call succeeds, and it aborts (open in part)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** An account had stored 420 items, so that one key's tolls passed a `store.put`'s limit. All three kinds of dry run said that its sponsored put succeeds. It failed as `Aborted`, at the sponsor's cost, in 3 runs of 3.

**Cause.** A dry run is a query, and has the query's fuel. The program works out the call's limit, but cannot see its own fuel.

**Mended** for `system_dryRun` and `apply_extrinsic`, on every version of the program. The node first calls `admit`, and then `dispatch` under its limit, as a block does (spec R1). That doubles a dry run's work. `checks/bugs/cases/dry-run-ignores-fuel-limit.ts` tests both clients.

**What is left.** `dry_run_call` has no signed transaction to admit, and nothing else tells the node a call's limit. That needs a new version of the program.
