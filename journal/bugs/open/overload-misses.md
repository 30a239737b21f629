# Three overload scenarios miss their bounds

Each is in `lab/scenarios/excess/`, and is expected to fail. They are too long for `bin/test`. [The results](../../../docs/results/overload.md) have the runs.

| Scenario | Bound | Seen | Cause |
|---|---|---|---|
| `restart` | A vote within 7 s of the start | 9 to 16 s | [Both cores are full](../../decisions/speed/a-quicker-start.md#on-short-slots-under-load) until the node is caught up. Two savings came after that run |
| `half-down` | No finality for at most 12 s | 17.9 s | The same, on one core |
| `open` | 0.8 C while the pool is full | Down to 210 a second, by the node's notices | The wallet's node answered over 10 s late. It is not traced |
