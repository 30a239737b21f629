# `refused-nonce-given-out`: the next nonce was that of a kept payment

**Found by** a tester of the promises.

**How it showed.** The tester left a wallet short for its second payment. Both clients gave that nonce out again, and the next payment replaced it, though the wallet was funded at once.

**Cause.** R1.1 counted no transaction that the program refused, whatever the reason.

**Fix.** One that is refused for `account` or `fee` counts, and holds its nonce at X11's price. The shipped program checks the era and the signature first, so such a one lacks nothing but funds.

**Cost.** A wallet that has overspent is held up until it is funded, or replaces that payment, or that expires.

**Second fix.** The nonce of one whose era's block was off the head's chain was still given out. If that block won after all, only one of two payments ran. But counting it [strands later payments](next-nonce-skips-dead-payments.md) if the block loses.
The node now answers 4005 for that account until F is as late as every block that its head has left, and as its own start. That takes about two slots, or as long as a stall lasts.
The same fault after an import is [`switch-gives-out-nonce`](switch-gives-out-nonce.md).

**Tests.** In `KeptTest`: `whatCannotPayForNowHoldsItsNonce`, `theNonceOfAPaymentWhoseEraMayWinAfterAllIsNotGivenOut` and the one after it.
The second replaces an expected failure in which the era's block won after a rival had been finalized, which cannot happen.

## In Ordo

Ordo follows the same rules. The tests are "one that cannot pay for now holds its nonce…" and "its nonce is not given out while its fork may still win…" in `ordo/test/accepted.test.ts`.
Three older tests used a lack of funds to show a kept transaction that holds no nonce, or is let go. They now use an era that has lost.

**A later tester** ran the script with the overspent wallet again on real nodes. Both clients counted its put in the next nonce, and the put was finalized.

**A later tester** moved real nodes of both clients off an era's fork in a stall. Both answered 4005 for that account alone, and counted its payments again when the fork won. In a run with a restart, in which it lost, they gave the nonce out only once finality had resumed.

**A later tester** had a real Ordo leave the fork of a kept payment's era in a stall. It answered 4005, and gave the nonce out once finality had passed the fork. A fork that wins after all was not staged.
