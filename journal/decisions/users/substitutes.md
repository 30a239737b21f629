# A way back from a bad upgrade


No host can foresee that [a program will halt the chain](../../bugs/open/bad-upgrade.md). So the halt is made recoverable: operators name a program to run in the bad one's place (spec X2.2).

| A substitute is named by | Verdict |
|---|---|
| A block's hash, and applies to its descendants until `:code` changes | Lost. Each execution would need ancestry, which a joined node and a witness lack |
| A block's number and the stored program's hash | Kept. The parent's header and state decide it, and the next upgrade ends it |

A witness does not carry the substitute. A peer could then make any block look valid.
A node forgets its stored verdicts when its substitutes change, as it does for a new build. `bin/test bugs#substitute` shows the whole way on real nodes of both clients.
