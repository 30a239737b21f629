# `flood-keeps-base-price`: a flood of puts can stay cheap (open)

**Found by** the scenario `floods/untipped.toml`.

**How it shows.** If 32 transactions in each block have no expiry, the price stays at its base however long a flood of puts lasts. Payments still go first.

**Cause.** A block is busy only if nearly all of it pays today's price, and a transaction with no expiry never does.

**An attempt that failed.** In the model of floods, we counted a transfer with no expiry as demand for as long as it outranks a put. The case was "wallets with no expiry", with seed 1:

| Rule | The price's peak | Payments' p99 | Over 30 s |
|---|---|---|---|
| Shipped | 1 | 7.9 s | 0% |
| Attempt | 28 | 330 s | 64% |

The price that hurts the flood shuts those very wallets out. Their signatures allow only the base price, so they fall behind the flood once it has doubled. Letting them lead at any price would give every flood a cheap way past the price.
A cheap flood does less harm than stopped payments, so the rule stays.

**Test.** `runtime/test/fees.test.ts`, "a flood of puts raises the price, though each block has a payment with no expiry", is expected to fail.
