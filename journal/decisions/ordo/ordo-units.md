# Ordo's waits on short slots

*2027-01-08*

With timings (X9), T can be longer than a slot. A prototype that only raised T lost 10,333 transactions, so every use of T, of a slot's length and of a count of slots or blocks in Ordo was listed and judged: about 200 lines.

| Kind | Now | Examples |
|---|---|---|
| A wait for the network | U | Timeouts, stalls, back-offs, how long a miss or a sighting is remembered |
| What follows the chain's capacity | A slot | A peer's allowances, and the offers sent to it |
| A bound on memory or disk | A count | `REACH`, the limits on losing and filled blocks |
| What a wallet's era is compared with | A count | `LIFETIME_BLOCKS` |

The network's one periodic event was split in two, `unit` and `slot`. Renaming it alone would have cut every allowance to a quarter, with no test to show it.

## Uses of T that assumed it is a sixth of a slot

| Use | With T of 500 ms and slots of 250 | Now |
|---|---|---|
| A heartbeat carries a fold only while T of the slot is left | Never, so no full node catches up | A sixth of a period of U (S7.1) |
| A key resumes 2T into a slot | Never, so a restart of all stalls for good | Gone (S8) |
| An author builds for up to T | The slot ends first, and the block may not be sealed (S4) | The lesser of T and a third of a slot |
| An author sheds load if a block took longer than T | Not until a block takes two slots | The same bound |

A third of a slot is a guess, and was not tuned. Without timings T is less, so nothing changes there.
