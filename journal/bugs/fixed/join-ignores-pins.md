# `join-ignores-pins`: a join knew its pinned peers only by address

**Found by** two testers, at `5d4a5efb`. The second called it `join-ignores-pinned-identity`.

**How it showed.** A hidden validator's join took its state from a stranger at its sentry's address. A sentry with `pinned_only` gave it no place.

**Cause.** The join was handed addresses alone, and called under a random identity.

**Fix.** It calls under the node's identity, and takes only the pinned identity at a pinned address. An archive's backfill checks that too, and reaches closed peers [over the node's own connections](archive-fills-only-from-boot-nodes.md).

**Cost.** None.

**Test.** `SyncLinksTest.onlyThePinnedIdentityIsTakenAtAPinnedAddress`.
