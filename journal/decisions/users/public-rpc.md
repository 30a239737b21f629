# RPC behind a proxy, and clients that come too soon

**The problem.** Behind nginx, 200 wallets were one address: 128 connected, and 72 got errors. One socket made 20,000 calls in 1.3 s, past the proxy's limit, which cannot see inside a WebSocket. And a quiet subscription was closed after 60 s.

| For the client's address | Verdict |
|---|---|
| Believe `X-Forwarded-For` from loopback by default | A proxy that passes the header on unchanged would let anyone pose as anyone |
| The PROXY protocol | nginx speaks it only for plain TCP, and not as an HTTP proxy |
| A list of trusted proxies, and the last address that is not one of them | Chosen. It is read for each request, since a proxy may reuse a connection |

The rate limit counts calls, and not messages, so a batch gains nothing. It is off by default: addresses already share the node's time, and a limit would only slow an operator's own programs.

## `client-hangs-on-catching-up`

polkadot.js that got 4001 while connecting still hung 70 s after the node had caught up.

| Option | Verdict |
|---|---|
| Refuse WebSockets until caught up | Tools that watch a node catch up use them too |
| Hold every call | A wallet with several nodes wants a quick error, and programs that follow the guide expect 4001 |
| Hold the calls that libraries make as they connect | A library gives a call up after a minute, and then hangs as before |
| Hold those for 20 s, and then close the connection | Chosen (R3.2). Libraries reconnect by themselves |

An indexer that is already running, and meets a restarted node, can still get 4001 from other methods. Subsquid then exits, which a supervisor cures.
