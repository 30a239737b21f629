# `liar-still-locks-the-key`: a lying node can still get a far vote into the signer's log (open)

**Found by** reading [the mend of `liar-locks-the-key`](../fixed/liar-locks-the-key.md).

| Way | Why it is left |
|---|---|
| It shows a vote that the key cast on another chain, whose sets have nearby ids | A vote names no chain. So this has the very bytes of a standby's vote after a skip, which the log must take |
| It proves a far round with the leaked keys of the last set that the signer knows | Those are the bytes of a true skip by that set |
| Alone, it wishes a far round of a set that has ended | That bars no round to come. Refusing every earlier set than the partner's would let a partner that names a false one silence a sound node |

**Test.** The first and the last have expected failures in `PairSignerTest`. The simulator excuses the last.
