# `packed-key-updates`: 32 subnets kept callers out while they lasted

**Found by** the second reader of [key-updates](key-updates.md). It was of rank 3: votes and payments went on, and nothing outlasted the attacker.

**How it showed.** One record of 16 KiB holds 3,276 key updates, and takes the network thread 130 ms or more. It ends its connection, and the attacker calls again.
From one subnet, that delayed a newcomer by at most 0.4 s. From 32, newcomers waited 7 to 10 s or timed out. Every vote was on time, and a newcomer was greeted 0.14 s after the attacker had left.

**Cause.** The JDK works through a whole record before we can judge it. A subnet's balance is full again within a second, so the attackers rank level with a newcomer, who waits behind all of them for each of its records.
A member that calls is a stranger until its Hello. The node's own dials are not affected.

**Fix.** Among subnets with equal balances, the one whose dear records lie furthest back goes first. A record counts against its subnet for a thousand times what it cost: two minutes for one of these, and a fraction of a second for an honest one.
Costs are not added up, since that would put honest, busy subnets behind the attackers.

**Subnets that strike together.** That left those that had been quiet: 32 of them held callers up for about ten seconds. We had thought that no record's cost is known before it is read. But its length bounds it, at 8 µs a byte.
So among subnets with nothing against them, short records now go first, and a newcomer's are short.
Our first mend (`ff6b0829`) ranked every record by its worst cost. A second reader saw that a long honest one would then wait for good behind shorter dear ones. `aLongRecordDoesNotWaitBehindShorterOnesOfSubnetsThatHaveBeenCostly` guards that.

**Tests.** `InflowTest.aQuietStrangerGoesFirstThoughManySubnetsEachSendACostlyRecordNowAndThen`, `soDoesOneThatComesJustAsTheyAllSendTheirFirst` and `aBusyStrangerOfCheapRecordsIsNotLeftBehindThoseSubnets`.
The second was an expected failure in which six bytes cost 130 ms, which no record can. Its costs now follow the length. The attack was not run again on real nodes.

## Making the record cheap

A stranger whose own record was as long as theirs, such as a Hello with 170 keys or part of a block, still waited for one of each subnet. No order of turns can cure that, since the two look alike until they are opened.

**Fix.** The JDK has no setting or callback for key updates. But it asks the security providers for a function at every derivation. `KeyDerivations` stands first among them, offers nothing, and fails the connection at a record's 65th derivation.
TLS allows a record one key update, which takes six. A full record had 9,828 keys derived, or twice that if it asked for answers.
On real nodes, just after 32 subnets had each sent such a record, a newcomer's message of 17 kB and a request behind it took 0.11 s. At `5d4a5efb` they took 6.5 s. That is one run each.

| Option | Why not |
|---|---|
| Open strangers' records on another thread | They would wait for each other there |
| Allow strangers only short records | Every older node sends long ones |
| Another TLS library | A native dependency, for one rule |

**Cost.** It rests on a habit of the JDK's, which the test would show to have changed. A peer that packs over 64 tickets into one record is closed.

**Test.** `KeyDerivationsTest`, which sends such a record over real TLS. It replaces the expected failure `InflowTest.soDoesOneWhoseRecordIsAsLongAsTheirs`, whose TLS was a stand-in that took 130 ms whatever the node did.
