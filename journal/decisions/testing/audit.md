# What an outside audit found

The scenarios ask whether the chain stays right. They use a few RPC methods, and the commands only as
their authors would. So an audit was written separately, from the documents, with
its own client, model and checks. It found no wrong value, root or signature. It found these.

| Fault | Whose | Fix |
|---|---|---|
| A node that had joined answered null for the header and body of a finalized block that it had skipped: 84 times in the first run. Other nodes gave the block, so one query had two answers | Kestrel, and a silent R3 | The store notes where it joined, and such a node says "pruned" for any hash that it lacks |
| A node that joined on top of old history has a gap in the middle. `db inspect` searched by bisection, stepped over the gap and claimed every block; `db verify` and `db export` trusted the same search | Kestrel | The same note |
| After a reorg of about 70 blocks, 182 wallets whose nonce a rival had used were left at `retracted`. The pool waited three steps for each retracted block, in case a returning transfer funded them | Kestrel | It stops waiting five heads after the last returning transaction has left the pool. On the same seed they now hear within about 5 s |
| `chain_getBlockHash` read `"#1"` as hex, and so `"010"` as octal; a request with an object for its id was carried out | Kestrel; the id also Ordo | Refused, or read as decimal |
| A binary file in place of a text one gave "Input length = 3" | Kestrel | A plain message |
| A seed beyond 64 bits was refused; a report in a new folder lost the run's result; `diff --transactions -5` passed on an empty chain | The lab | Each fixed |
| A misspelt `auto_resume`, a mirror inside the data folder and a negative `max_peers` were accepted; a seed file given as the configuration was echoed | Ordo | Each refused, with no excerpt |
| `kestrel run` synced from genesis over a join that was killed on a dead line. Only a checkpoint marked the folder, and none had been made | Kestrel | The folder is marked before the first request for state |
| A node stopped within seconds of meeting a peer had none once its boot node was down: addresses were saved only now and then | Kestrel | They are also saved on stopping |

The audit was wrong four times itself. It took genesis for a block from the future before slot 0. It
mistook `Array.prototype.at` for a proof's `at`, which raised false alarms and silently skipped most reads at
the head: only the counts of judged answers showed that. It wanted the body of the block at which a
node joined, which N11 does not give. And it wanted a pooled import time from Ordo, which is timed with no pool.

## Where it went

The audit last passed at `32e02e6`, with 113,909 calls and 6,853 transactions; `docs/audit.md` at `96f1a63` lists every run.
It had its own network runner, recorder, ledger model and judge, 3,000 lines in all, and took twelve minutes, so `bin/test`
never ran it and it guarded nothing. Its checks of a record are now checks 21 to 28 of
[the history checker](../../../checks/history/README.md), or parts of older ones, and `lab/scenarios/wallets.toml` asks its questions.
Its probes of requests, settings, commands and folders are tests in [`checks/clients`](../../../checks/README.md).

Some things did not move. No scenario has a node join, so nothing from outside now kills a join part way, resumes one after its block
has been pruned, joins over old history, or tries to join on a diverged node. Nothing from outside sends `lab up` a SIGINT, and the
import benchmark's report is read only for Ordo, as Kestrel's run took over two minutes.
And we gave up a second ledger model, which knew fewer calls than the checker's and computed no roots.
