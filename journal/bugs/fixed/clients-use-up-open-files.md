# `clients-use-up-open-files`: wallets used up a node's open files

**Found by** a tester of ordinary machines, at `4ade88f4`, on real processes. [Ordo's half](clients-use-up-ordos-open-files.md) has its own page.

**How it showed.** With a limit of 1,024 files and `rpc.connections = 8192`, about 950 wallets ended a full node, and stopped a validator's signing.

**Cause.** Nothing read the process's limit.

**Fix.** At its start Kestrel sets files aside for peers and the status page, and gives the two RPC listeners half of the rest (`ClientPlaces`). It says so if that is less than the setting, and refuses to start with no room.

**Cost.** At 1,024 files, about 220 clients where the default is 512. The database's own files are counted only at the start.

**Tests.** `checks/clients/open-files.test.ts` and `ClientPlacesTest`.
