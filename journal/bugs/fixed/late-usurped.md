# `late-usurped`: a watch can end late, in a stall

**How it shows.** The check of the promises found it in 2 of 90,892 watches. A Kestrel had accepted two rivals, and a third, sent to another node, ran. Finality then stalled, and both watches stayed at `ready` for 38 s, until the node was killed. R2.1 asks for `usurped` within 2 s. Nothing was lost, and no answer was wrong.

**Cause.** `Resubmitter` judges doubted records once for each F. A record that is doubted after that pass, or whose nonce the index has yet to read, waits for the next F.

**Fix.** Each record is judged once for each F, and the index is asked again if it was behind.

**Test.** One case of `WatchTest`, which failed before. One of `KeptTest` had relied on the bug: its payment was dead by R5, and stayed only because F never moved. It now takes that payment above F.
