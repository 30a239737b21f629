# `keyless-ordo-refuses-unused-mirror`: a full node no longer started

**Found by** the tester of the fix for `linked-mirror-goes-back-with-data`, which had caused it.

**How it showed.** An Ordo with no keys, whose user's home was its data folder or did not exist, refused its default mirror.

**Cause.** That fix had widened the check of the mirror's place to every node, for the sake of the list of keepers.

**Fix.** The check is again only for a node that holds logs. A full node with such a home loses its list with its data, as it did before.

**Test.** `config.test.ts`, "a node with no keys starts wherever its home is".
