# A command succeeds, and the node cannot launch (open)

**Found by** testers of launching, at 4ade88f4. Each showed in every run.

| Name | How it showed | Cause | A cure to try |
|---|---|---|---|
| `not-launched-remedy-does-nothing` | A founder's first start had no key, or its data was deleted. `genesis launch` says "Ready to launch" again, and the key stays untrusted | The first start has left its mark, and the command only makes the folder | Clear the marks before slot 0, or fail. Leave none at a start with no key |
| `root-launch-is-not-refused` | Run as root, it makes a folder that the node cannot write, and running it again as the node's user mends nothing | It reads no settings, so it never checks the owner | Refuse root by the genesis file's folder, and fail if `.launch` cannot be written |
| `short-lock-genesis-never-launches` | With `lock_slots = 1`, every node is `expired` just after slot 0. A lock of 3 failed in 1 run of 3, and one of 8 launched | `genesis build` asks only for an epoch, which may be one block | Require a lock well above the time of a restart |
| `generated-key-locks-ordo-out` | After `kestrel keys generate` with an Ordo's settings, that Ordo cannot lock its log | The command makes Kestrel's log there, whose `lock` is a file where Ordo's is a folder | Let it write the seed alone, and have each client name the other's folder |
