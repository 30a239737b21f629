# `emptied-pair-node-stays-out`: an identity was lost with the data folder

**Found by** a tester of pairs, at `5d4a5efb`.

**How it showed.** A pair's node came back with an empty data folder, and its signer refused it for good.

**Cause.** The signer pins identities, and a node's was only in its data folder.

**Fix.** Each start saves a copy beside the list of keepers, named by the folder's path and the host's name. A folder on which no node has run takes it.
The host's name keeps a standby on a shared mirror from taking the identity of a machine that still runs. Deleting the file alone still gives a new identity, which is the cure for a cloned folder.

**Cost.** The mirror's folder now holds a secret, readable only by the node's user. A container whose host name changes gets a new identity, as before.

**Test.** `IdentityCopyTest`.
