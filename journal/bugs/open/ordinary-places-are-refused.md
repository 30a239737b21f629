# Kestrel refuses an ordinary name, disk or pipe (open)

**Found by** testers of the operator's tools, at 4ade88f4. Each showed in 3 runs of 3.

| Name | How it showed | Cause | A cure to try |
|---|---|---|---|
| `commands-miss-named-node` | A node that listens at a host's name refuses its own commands. A name with an underscore looks like a stopped node | `rpc.hosts` lacks the listeners' names, and `java.net.URI` finds no host with an underscore | Allow those names, and look the host up first |
| `moved-key-needs-hard-links` | `keys remove --file` fails where `link` does, as on FAT. The key stays | The copy is made by a hard link | Create it exclusively, since it is read back anyway |
| `password-from-pipe-is-unreadable` | `--password-file <(COMMAND)` fails | The check of the folder asks for a pipe's real path | Judge only a regular file's folder |
| `inspect-fails-at-lost-and-found` | `db inspect` fails if the chain has a volume of its own | It walks `lost+found`. By reading, so does the measure of a slow disk | Walk only the store's folders |
