# `refused-nonce-given-out`: the next nonce was that of a kept payment

**How it showed.** The checker of the promises left a wallet short for its second payment. Both clients gave that nonce out again, and the next payment replaced it, though the wallet was funded at once.

**Cause.** R1.1 counted no transaction that the program refused, whatever the reason.

**Fix.** One that is refused for `account` or `fee` counts, and holds its nonce at X11's price. The shipped program checks the era and the signature first, so such a one lacks nothing but funds.

**Cost.** A wallet that has overspent is held up until it is funded, or replaces that payment, or that expires.

**What is left.** The nonce of one whose era's block is not on the head's chain is still given out, since counting it [strands later payments](next-nonce-skips-dead-payments.md). If that block wins after all, the two are rivals, and one runs.
So is the nonce of one that was imported (R5.2) and has been refused ever since, because a refusal names no sender.

**Test.** `KeptTest.whatCannotPayForNowHoldsItsNonce`. What is left has an expected failure beside it.

## In Ordo

Ordo follows the same rule. The test is "one that cannot pay for now holds its nonce, until a better one replaces it" in `ordo/test/accepted.test.ts`.
Three older tests used a lack of funds to show a kept transaction that holds no nonce, or is let go. They now use an era that has lost.

**A later tester** ran the script with the overspent wallet again on real nodes. Both clients counted its put in the next nonce, and the put was finalized.
