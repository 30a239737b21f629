# `clients-use-up-open-files`, in Ordo

**Found by** a tester of hosts, at `4ade88f4`.

**How it showed.** With a limit of 1,024 open files, 1,100 wallets connected, and Ordo exited at its next write.

**Cause.** It took 1,024 RPC connections and 256 callers, whatever the process's limit. A node with many keys also wrote all their mirrors at once, each with a file open.

**Fix.** A start reads the limit, and reserves files for the threads, the writes, twice its peers and the databases' tables. Callers and RPC clients share the rest, and the log says so if that is less than usual. If too few are left, the start is refused. At most 32 small files are written at once.

**Test.** Ordo's `open-files.test.ts`.

**Cost.** With 1,024 files and the default settings, Ordo takes 413 RPC connections. With 2,048 it takes all 1,024.
