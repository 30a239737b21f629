# `packed-key-updates`: 32 subnets keep callers out while they last (open)

It is what is left of [key-updates](key-updates.md), and is of rank 3: votes and payments go on, and nothing outlasts the attacker.

**How it shows.** One record of 16 KiB holds 3,276 key updates, and takes the network thread 130 ms or more. It ends its connection, and the attacker calls again.
From one subnet, that delayed a newcomer by at most 0.4 s. From 32, newcomers waited 7 to 10 s or timed out. Every vote was on time, and a newcomer was greeted 0.14 s after the attacker had left.

**Cause.** The JDK works through a whole record before we can judge it. A subnet's balance is full again within a second, so the attackers rank level with a newcomer, who waits behind all of them for each of its records.
A member that calls is a stranger until its Hello. The node's own dials are not affected.

**Not mended.** Remembering for longer what a subnet has spent would put honest, busy subnets behind the attackers instead. Serving the smallest record first would starve large ones. We built neither.

**Test.** `InflowTest.aQuietStrangerGoesFirstThoughManySubnetsEachSendACostlyRecordNowAndThen` is expected to fail.
