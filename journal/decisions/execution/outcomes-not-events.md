# A dispatch returns its outcome, and the host keeps the receipts

Every transaction produces events, and a failed one must lose its writes but keep its fee. Polkadot's host gives
the program two tools for this: `append`, to grow one list of events, and nested storage transactions. We needed
to choose before the spec was written. No option but the last was built, so this is an argument and not a measurement.

| Option | Against it |
|---|---|
| Read and rewrite the list of events | Quadratic. With 2,000 transactions and 200 bytes of events each, a block copies 400 MB each way |
| An `append` host function | The host must parse and rewrite a length prefix, agree on what a malformed one means, and undo half of a value. Every transaction writes one key, so no two are independent |
| Nested transactions | A depth limit, unbalanced commits and an abort inside an open one are three more things on which two clients must agree. And a trap leaves no program running to roll back or charge the fee |
| **Return the outcome** | Events are limited to 4,096 bytes a transaction, and a program cannot keep part of a failed call |

So the host makes two calls for each transaction. Admit takes the fee, and its writes stay. Dispatch returns a byte
that says whether to keep its writes, and then its events. End is given all the receipts and writes them once (X4).

In Kestrel the whole mechanism is a journal with `mark` and `undoTo`, which an abort needs anyway. No key is touched
by every transaction, so they can be tried ahead in parallel. And since end writes each fuel figure to state, a
difference of one unit shows in that block's root, and not at some later transaction that happens to sit on its limit.

The price is a second instance for each transaction; [the sandbox](sandbox.md) has that figure.
