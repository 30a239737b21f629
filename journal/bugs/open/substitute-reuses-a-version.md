# `substitute-reuses-a-version`: one version came to have two metadatas

**Found by** a tester of the operator's tools, at `2e2721c6`. Rank 3. No library was seen to misread.

**How it showed.** Operators replaced version 2 by a substitute of version 1, whose metadata was not that of the chain's first program. The council then enacted a mended version 2. `rehearse` and `council schedule` passed both.

**Cause.** They compared a program with the running one alone. Under a substitute that is not the highest that clients have seen.

**Fix.** An upgrade must also pass the version of the stored `:code`. For a substitute, `rehearse` halves the chain until it finds a block of that version, and compares the metadata there.

**A tester of that fix** had it pass a second substitute of version 2. After the first, versions ran 1, 2, 1, and the search stepped over the 2. So a substitute with the stored program's version is now compared with that program.

**Limits.** It cannot compare with a state that is pruned. Once a lower substitute has run, it may also miss a version that is neither the running nor the stored one. It compares format 14 alone.
A program knows only its own version, so a council that signs offline is not stopped.

**Tests.** The last three in `ProposedProgramTest`.
