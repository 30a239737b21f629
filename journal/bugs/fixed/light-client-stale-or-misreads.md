# `light-client-stale-or-misreads`: a changed layout was read as the shipped one

**Found by** a reader of the guides, at `5d4a5efb`. Rank 1.

**How it showed.** On a real node whose metadata swaps `free` with `reserved`, and `from` with `to`, both light clients ignored that.

**Cause.** Both had the shipped program's layouts built in.

**Options.** Refusing any program but known ones would end every wallet at each upgrade. A table of expected shapes would refuse whenever any event gained a field, and needs the metadata's parser all the same.

**Fix.** They prove the program that wrote the block, and read by its metadata (L5). They refuse if a name that they need is missing, or a map is hashed otherwise.

**Cost.** Two more calls for an answer. The command fetches the program each time, and the library once for each upgrade. The node must have the parent's state.

**What remains.** No proof shows a substitute, so one that changes a layout is still misread. An answer may be as old as the limit, since nothing proves that no later block is final.

**Test.** `light-misled.test.ts`.
