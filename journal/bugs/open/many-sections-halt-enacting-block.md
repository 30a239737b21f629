# `many-sections-halt-enacting-block`: a program with very many sections halts its own block (open)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** A module of 4 MiB with 250,000 empty custom sections passed `rehearse`, and was scheduled. The chain stopped below the enacting block, where nobody could cancel, in 2 runs of 2. No compiler writes such a module.

**Cause.** `canBeEnacted` reckons fuel by the byte. `enactIfDue` also walks the sections twice, at 664 fuel for each, and `end` runs out between 200,000 and 260,000.

**A cure to try.** Store the version when scheduling, or bound the sections.
