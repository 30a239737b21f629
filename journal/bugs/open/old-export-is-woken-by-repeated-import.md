# `old-export-is-woken-by-repeated-import`: a repeated import wakes a key that left under 0.3.0 (open)

**Found by** a tester of key moves, on both clients.

**How it showed.** A key went to a node of 0.3.0 or 0.2.0, and left it before it had signed. That node was upgraded, and the first import was repeated. Two machines then had trusted logs, in 6 runs of 6. No second signature was staged.

**Cause.** The old release kept no count of moves (S11), so the file looks newer than the log.

**A cure to try.** Let an import that adds nothing wake a log with no recorded move only as untrusted. A key that returns unchanged would then lose its trust, once.

**Expected failure.** `MovingAKeyTest.norIfItLeftUnderAReleaseThatCountedNoMoves`.
