# `price-rises-after-lost-slots`: an outage's queue raised the price

**Found by** the scenario `floods/lost-slots.toml`.

**How it showed.** After ten lost slots at 90% load the price reached 1.75, against P199.

**Cause.** Ten lost slots earn a credit of 100 blocks, for a queue that takes 90. But a block that was short, or held old transactions, spent 8 of it.

**Fix.** In version 5 of the program every block spends 1.

**Cost.** Credit lasts up to 200 paces on a quiet chain, where it lasted 25 blocks. A flood that begins in that time stays at the base price until the credit is spent. More than two empty blocks after such an outage still leave a queue that outlasts it.

**Test.** `runtime/test/fees.test.ts`, "nor does it if some of the blocks that drain it are short". In the model of floods the peak fell from 1.8 to 1. The scenario on real nodes was not run again.
