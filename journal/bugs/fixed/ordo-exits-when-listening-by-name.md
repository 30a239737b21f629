# `ordo-exits-when-listening-by-name`: Ordo exited at its first dial

**Found by** a review of the source at `4ade88f4`, and then run.

**How it showed.** With `network.listen = "localhost:30333"` and one boot node, Ordo exited with a stack trace.

**Cause.** It calls from the address that it listens on, and passed the setting on as that address, which must be a number. Nothing caught the failure of that one dial.

**Fix.** It calls from the address that was bound, if that is of the peer's family. A dial that cannot begin fails alone.

**Test.** "a wire that listens on a host's name dials…", in Ordo's `wire.test.ts`.

**Cost.** None.
