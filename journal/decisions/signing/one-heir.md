# One retirement, one heir

**The problem.** An export may be repeated, so that a crash loses nothing. But three commands export, and each repeat wrote a trusted history. [Two chains were finalized](../../bugs/fixed/switch-wakes-exported-key.md) so.

| Option | Why not, or why |
|---|---|
| The switch notes which keys are active before it retires them | It needs a way to ask Ordo that. And an export between two tries of the switch still gives two trusted histories |
| An export deletes the secret | `history export` is documented to leave it, and Ordo's seed file is the operator's |
| Only the first export is trusted | A crash between retiring and writing the file would cost the trust, in just the stall that needs it |
| **A retirement has a purpose, and only that purpose gets the trust** | Chosen. It is one rule for all three commands, and a repeat of the same command changes nothing |

**A purpose is not enough.** A switch dies in its last step, the new node exports a key, and the switch is run again. Its history then wakes the new node's retired log. If the key has not voted there, that history is byte for byte one that comes straight back, which must be trusted.
Only a count of moves tells the two apart. So a history with a lower count, which adds nothing, leaves a retired log alone. Older releases drop the count, and so a file without one is taken as before.

**Nor were those two.** A tester then [finalized two chains with no switch](../../bugs/fixed/export-of-all-wakes-moved-key.md), since every plain export had one purpose. The file's name would be a poor purpose: it is reused, and a retry after a mistyped path would lose the trust.
So an export of named keys has a purpose of its own, one that retires a log repeats no earlier one, and a node's own export gives it no trust back.

**Where it is kept.** In a file of its own beside the log, which an export writes first and an import last. The log and the mirror keep their formats. A crash between the two leaves an active log with a purpose, which the next export writes over.

**What stays the operator's word.** Importing one file, or the files of one repeated export, on two machines.
