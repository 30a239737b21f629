# The operator's methods have their own listener

**Problem.** `tessera_signingHistory` and `tessera_rehearse` were served to a loopback client with no `Origin`, `Forwarded` or `X-Forwarded-For`. An nginx on the same machine that set only `X-Real-IP` gave both to outsiders (`operator-methods-leak`).

| Option | Verdict |
|---|---|
| Know more headers | A proxy need set none. It still fails open |
| A setting that turns them off | The default stays unsafe |
| A Unix socket in the data folder | File permissions would guard it. But its path holds only 108 bytes, and neither Java's HTTP client nor stock libraries dial one |
| A second fixed port | Two nodes on one machine would clash, with the settings that they have today |
| A second port that the system chooses, written to `data/operator-address` | Chosen. It needs no setting, never clashes, and nobody can point a proxy at it by mistake |

The second listener serves every method, so a command needs only one address. It refuses any `Origin`, even a local page's.

**Cost.** One more thread and socket. A script that called these methods on the RPC port must read the file, and `kestrel rehearse` needs `--config`.
The flag that went from a connection through the queue to each call is gone.

**Test.** `RpcMethodsTest.theOperatorsMethodsDoNotExistWhereAProxyMayBePointed`, and the attack `rpc-from-a-web-page` on both clients.
