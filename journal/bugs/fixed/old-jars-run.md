# `old-jars-run`: a release that was unpacked over an older one ran the older

**Found by** a tester of the operator's tools, by reading. Rank 3.

**How it showed.** Both releases' jars were then on the class path, the older first, so a patched node would run without its patch.

**Cause.** The launcher takes every jar in `lib`.

**Fix.** It refuses a folder that holds two releases.

**Cost.** Such a folder starts nothing until the older release is removed.

**Test.** "the packaged launcher refuses a folder that holds two releases" in `checks/clients/tools.test.ts`.

**A later tester** ran the launcher over stand-in jars. It refused two releases for `run` and `signer`, and took one.
