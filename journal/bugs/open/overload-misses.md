# The overload scenarios miss their bounds

These are in `lab/scenarios/excess/`, but for the last, and are expected to fail. They are too long for `bin/test`. [The results](../../../docs/results/overload.md) have the runs.

| Scenario | Bound | Seen | Cause |
|---|---|---|---|
| `restart` | A vote within 7 s of the start | 9 to 16 s | [Both cores are full](../../decisions/speed/a-quicker-start.md#on-short-slots-under-load) until the node is caught up. Two savings came after that run |
| `half-down` | No finality for at most 12 s | 17.9 s | The same, on one core |
| `open` | 0.8 C while the pool is full | Down to 210 a second, by the node's notices | The wallet's node answered over 10 s late. It is not traced |
| `twice`, `fourfold`, `mixed` | 3,060 finalized a second, or 1,980 | At most 2,400, or 1,950 | The staging [carried less](../../decisions/node/steady-under-overload.md#what-stands-in-the-way) than the bounds assume |
| `within` | 0.1% refused | 15% for 10 s after its step | The same |
| `floods/many-addresses` | A p99 of 13 s for outbidders | 16.8 s, in two shortened runs on a shared machine | Not traced |
