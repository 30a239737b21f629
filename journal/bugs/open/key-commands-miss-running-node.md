# A key command takes a running node for a stopped one (open)

**Found by** testers of keys, at 4ade88f4. Each showed in every run. The commands go by `data/key-port`, where only the lock says whether a process runs.

| Name | How it showed | Cause | A cure to try |
|---|---|---|---|
| `import-misses-starting-node` | An import during a start fails, and a second one exits with 0. The node never uses the key | The port is not yet open, and the first try has stored the key, so the second does not try the lock | Go by the lock, and have the node take it before it reads its keys |
| `imported-key-is-silently-unused` | The same, on a node that started with no place for keys. `keys list` marks nothing | Such a node opens no port | Say that it must restart |
| `key-commands-miss-running-node` | If the node prefers IPv6, or is in another container, each `keys generate` fails and leaves a key behind | The file holds a port, and each side takes its own loopback address | A Unix socket in the data folder. Ask before keeping a key |
