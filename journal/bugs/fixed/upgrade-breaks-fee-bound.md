# `upgrade-breaks-fee-bound`: a payment paid more than its signature agreed to

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** The first review of what clients are told found it. A payment that was quoted and signed before the shipped upgrade, and included after it, paid 1.41 times its quote. In a rising price it paid 2.83 times, where twice is promised.

**Cause.** Version 2 charged its own base fee, whatever the transaction's birth.

**Fix.** Version 1's last block stores `OldFeesUntil`, eight blocks ahead, and a mortal transaction that is born before then pays version 1's base fee. Our first design had two flaws:

- Version 2's migration was to store that block. But pools ask version 2 before it has run one, and would have refused a payment that could afford just the old fee.
- Quotes were to follow the same rule. But a draft could then be quoted the old fee, and be signed a block too late for it. So version 2 always quotes its own.

A transaction with no expiry does not say when it was signed. It could be spared only if no upgrade could ever raise its fee, so it pays version 2's, which is under twice any quote of version 1.

**Cost.** Under version 2, admitting a mortal transaction reads one more item, for about 26,000 fuel. Anyone can pay the old fee by choosing an old birth, for at most 4,096 blocks more. For eight blocks a quote is above what is charged.

**Tests.** In `runtime/test/upgrade.test.ts`: "an upgrade does not raise what a signature has agreed to pay", and the three that follow it.

**A later tester** upgraded a real network of both clients, and paid with each birth from 3 blocks before the upgrade to 10 after it, at a steady price. Those born within eight blocks of version 1's last quote paid exactly that, and later or immortal ones paid 1.41 times as much.
