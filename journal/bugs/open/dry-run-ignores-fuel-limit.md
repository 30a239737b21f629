# `dry-run-ignores-fuel-limit`: a dry run says that a call succeeds, and it aborts (open)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** An account had stored 420 items, so that one key's tolls passed a `store.put`'s limit. All three kinds of dry run said that its sponsored put succeeds. It failed as `Aborted`, at the sponsor's cost, in 3 runs of 3.

**Cause.** A dry run is a query, and has the query's fuel. The program works out the call's limit, but cannot see its own fuel.

**A cure to try.** Have the node serve a transaction's dry run as a block runs it: `admit`, and then `dispatch` under the limit.
