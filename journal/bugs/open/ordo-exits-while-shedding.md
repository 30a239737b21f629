# `ordo-exits-while-shedding`: an overloaded Ordo exits (open)

**Found by** the last check of 0.3.0: `till.toml` at `655a058a`, with seed 73463, on a crowded machine. It ran once.

**How it shows.** At 4,000 payments a second, just after 30% of the keys were killed, two of the remaining Ordos exited within 5 s of each other. Each was behind, and was changing forks. Finality then stood until the killed nodes were back.

**Cause.** An uncaught `TypeError`, when a node that sheds load works out which priority to want from its peers. By reading, the size to which it shrinks blocks can be a fraction, and is used as an index. Rounding it up should cure that.

**Test.** None yet: it was found in the last minutes.
