# A pool that validates late

**The problem.** Of 600 validators, one authors in a slot. The others ask `validate` and `identify` about each transaction, and pool it, only to see it leave in someone else's block. The model of the large network gave such laziness 0.6 s around a crash, for a node that is a leaf of a feed.

**What was built** (41b8039f, with the policy's text in 40191c15). A node was lazy while no peer wanted its offers, it was no author within U, it had no client, and its head was not full. It held peers' transactions outside the pool, never offered them, and validated them once it stopped being lazy, or after 2U.

The plan said that it would "check the signature, and not run `validate`". **That is no cheaper:** only the program can find a signature, so checking one is a call. So we tried three things that a node might do while it holds a transaction.

```sh
bin/lab bench member --cores 2 --supply feed --seconds 25 --warm-up-seconds 40 --allow-late --java-options -Dkestrel.lazy=TRIAL
```

One run each, at 4,000 a second, on a crowded machine where like runs differ by a tenth. The second column counts only the threads that the choice touches: `admit`, `ahead`, `import`, `pool-check` and `pool-follow`.

| While it holds one | All, µs a transaction | Those threads | To prevote, median and worst of 50, ms |
|---|---|---|---|
| Not lazy | 203 | 71 | 69, 101 |
| Tries `admit` and `dispatch`, which is two calls in all | 179 | 57 | 62, 139 |
| Has its signature checked by `validate`, and records nothing | 192 | 64 | 90, 198 |
| Nothing | 174 | 52 | 116, 289 |

So laziness saves about 14 µs, and only the first form costs no time. The two others put the trials back on the way to a prevote, for 20 and 47 ms on two cores.

**Why it is gone** (af2d34eb). The network kept its mesh, where some peer always wants a node's offers, so no validator would be lazy. Ordo had no use for it either, so the policy's text went too. It is worth bringing back with feeds, in the first form.

## Not built: passing on what `admit` accepts

A node on the mesh could offer what its trial admits, to peers that want every priority, and so be lazy too. It would save the same 14 µs at most, of about 250 on a mesh of 34 peers.

- A trial reads what earlier trials wrote. So a transaction that only a pooled transfer funds passes it, while `validate` refuses it at the author, who charges the honest relay.
- A rival of what is held would not be refused, and could spread once for each head, for nothing.

Both can be cured, but each adds a rule to N9 for a twentieth of the CPU of the client that is not the limit.

## What stayed

A peer pays for a transaction on arrival, and was repaid only when the pool took it. If a block took it first, as one often does at a slow node, it counted as refused. It is now repaid then too.
