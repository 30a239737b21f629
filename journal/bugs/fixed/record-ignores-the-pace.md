# `record-ignores-the-pace`: the promises' checker called a right balance wrong

**Found by** `bin/promises record --seed 410303 --preset fast --acts short`, at `e0108730`.

**How it showed.** P25 broke once in 7,278 reads. An Ordo gave a finalized balance that was 241,500,000 units above the model's.

**Cause.** The checker's. That is three times the difference between a transfer's fees under versions 1 and 2, and the account had made three that were born 9 to 11 blocks after the upgrade.
The program keeps the old fees for eight paces (`OldFeesUntil`, in [its manual](../../../runtime/README.md)). The model kept them for eight blocks, which is the same only on the full preset.

**Fix.** The record holds the genesis's pace, and the model uses it. With that one value added, the same record passes.

**Test.** `checks/promises/model.test.ts`. Without the fix it fails for a pace of 12.
