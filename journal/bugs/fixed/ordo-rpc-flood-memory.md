# `ordo-rpc-flood-memory`: floods of tiny requests took Ordo to 790 MiB

**Found by** `bin/promises fuzz-rpc`, at `ee131b2a`.

**How it showed.** Four connections that sent empty requests for five seconds, and read nothing, multiplied the node's memory by five.

**Cause.** In each step, a client had 4 kB parsed, which can be 680 requests, and one answered. So they piled up until the budget of 128 MiB closed the connection, and the process grew by several times what the budget counted.
A body in chunks of one byte was also held as a buffer for each.

**Fix.** While 8 MiB of requests wait their turns, a connection is read only once all of its own have begun. The rest stays in the sender's socket. A body's chunks are joined 256 at a time, and a waiting job is charged twice as much.

By `bin/promises fuzz-rpc --client ordo --seconds 10 --seed 145106`, once each, on three shared cores:

| | Most resident memory | Slowest call of another client |
|---|---|---|
| Before | 734 MiB | 399 ms |
| After | 202 MiB | 192 ms |

**Cost.** A client that sends thousands of requests before it reads any answer can now block in its write, and is then dropped as one that does not read.
Many addresses can still fill the budgets for unread answers (128 MiB) and for subscriptions (256 MiB). The memory that takes was not measured.

**Test.** `ordo/test/clients.test.ts`.
