# `multisig-timepoint-names-wrong-transaction`: a multisig's timepoint names its block's first transaction (open)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** Transaction 2-1 opened an operation, and its timepoint was 2-0, on both clients. A wallet that looks for the call there shows another.

**Cause.** `runtime/assembly/multisig.ts` writes 0 for the index.

**A cure to try.** Store the real index, in a new version of the program.
