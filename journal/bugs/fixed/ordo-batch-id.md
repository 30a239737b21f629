# `ordo-batch-id`: one RPC request ended an Ordo

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A batch of under 100 kB ended the process. Its answers passed the limit of 32 MiB, and its last call had an id of deeply nested lists.

**Cause.** Calls past the limit are refused with their own id, which only the ordinary path checked. Writing that id overflowed the stack, outside any handler.

**Fix.** The one function that writes errors now takes only a string or a number as an id. And whatever else a client's work throws, but for a disk's fault, closes that client alone.
Only the first such failure is logged, so that nobody can fill the log with them.

**Cost.** None.

**Tests.** "an id that cannot be written back ends nothing" in `ordo/test/rpc.test.ts`, and `bin/attack nested-id`. No known request reaches the second guard, so no test does.

A second reader looked for other places where a client's nested value is written back or turned to text, by reading alone, and found none.
