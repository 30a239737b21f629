# `transfer-flood`: a flood of transfers shuts ordinary payments out (open)

**Found by** the first measurement of the floods.

**How it shows.** At one and a half times what blocks hold, a tenth of ordinary payments never got in ([results](../../runs/past-floods.md)).
Three scenarios then stopped judging those payments, until the first review called that [an excuse](../fixed/excused-failures.md).

**Cause.** The flood's transfers pay what wallets pay, and rank with them. A payment that misses its first blocks falls behind all that is signed at later prices.

**What was tried.** [Six orders among equals](../../decisions/execution/fees-in-a-flood.md), in the model. Each left at least a fifth of payments late.

**No order can cure the whole kind.** Accounts are cheap, so a flood can be made of transactions that look just like the wallets' own. More is offered than blocks hold, so some must wait.
Whichever those are, the same transactions could have come with the roles exchanged. Only a tip tells them apart, and a payment that outbids the flood does get in.
An order might still do better against these three floods, whose senders send again and again.

**Cost.** None, since it is not mended.

**Tests.** `runtime/test/floods.test.ts` plays it in the model, and is expected to fail. On real nodes, so are `tipping-transfers`, `backdated` and `transfers` in `lab/scenarios/floods/`, which are too long for `bin/test`.
