# `read-error-distrusts-sound-log`: one failed open of a sound mirror left a log untrusted

**Found by** a tester of passing faults, at `4ade88f4`.

**How it showed.** One open of the mirror failed at a start. The node stored its log as untrusted, and deleted the sound file. Finality, which needed the key, stood until an operator ran `history trust`.

**Cause.** Kestrel's `MirrorFolder.source` turned any `IOException` into a damaged file. S10 said "not readable", and so allowed it.

**Fix.** S1 now tells absent and damaged from a read that fails, and the last refuses the start. A damaged file is renamed to `.damaged`, not deleted. A file of other keys that the user may not read is still passed over, since users may share a mirror.

**Tests.** `FailedReadsTest` fails each read and listing of the log and of the mirror in turn. `checks/bugs/passing-faults.test.ts` does so on a real node.

**Cost.** A mirror's file that can never be read now keeps the node from starting, until the operator moves it away.
