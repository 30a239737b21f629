# `ordo-ignores-state-home`: the mirror stayed in the home folder

**Found by** a tester, by reading, at `5d4a5efb`.

**How it showed.** The guide says that `XDG_STATE_HOME` moves the default mirror. An operator who pointed it at another volume still had Ordo's mirror on the machine's own disk, where a restore takes it back with the log.

**Cause.** Ordo never read the variable.

**Fix.** It does now. But if the only mirror is in the home folder, that one stays in use, since a log that finds no mirror loses its trust. Such an operator moves the folder, with the node stopped.

**Test.** `config.test.ts`, "XDG_STATE_HOME moves the default mirror, unless only the home folder has one".
