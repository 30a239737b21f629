## In Ordo

Ordo had the same rules, and follows the new ones: the lease, `RENEW`, and listening again after a jump, a missed change of set or a frozen process.
A key that must listen again while it waits for the disk lets that vote go unsigned. The vectors in `restarts.jsonl` that name S4, S6.2 and S7.1 show the rules, and `ordo/test/clock.test.ts` freezes a process.

Older vectors kept a key from voting by giving it a floor of round 9. Such a key is now ahead, and seals nothing, so they give it a floor of round 1.
