# `late-usurped`: a watch can end late, in a stall (open)

**How it shows.** The check of the promises found it in 2 of 90,892 watches. A Kestrel had accepted two rivals, and a third, sent to another node, ran. Finality then stalled, and both watches stayed at `ready` for 38 s, until the node was killed. R2.1 asks for `usurped` within 2 s. Nothing was lost, and no answer was wrong.

**Cause.** `Resubmitter` judges doubted records once for each F. A record that is doubted after that pass, or whose nonce the index has yet to read, waits for the next F.

**The cure** is to judge each record once for each F, and to ask the index again. It has not been tried.

**Test.** One case of `WatchTest` is expected to fail.
