# `forgotten-divergence`: a damaged log could make a halted node run again

**Found by** a review of how we use RocksDB. After one flipped bit, its recovery drops every later write, synced or not. The record of a divergence was one of those writes, and nothing outside the database noted it.

**Options.**

| | Verdict |
|---|---|
| Refuse a database whose log is damaged | Also refuses one after an ordinary power cut, whose last record is torn |
| Keep the record, and add a mark beside it | Two things to keep in step, and the mark alone cannot fill `tessera_status` |
| Keep the whole record in a file beside the database | Chosen. It is one place, and it goes with the chain folder, as before |

Opening a database of an earlier format moves the record out, once.

The same damage can take the rejected block, or those below it, and then the node cannot try it again. We thought of replaying the report's witness, but a divergence on a header has none, and the report may not have been written.
That takes a divergence and a bad disk together, with an operator already at work. So the node stays stopped, and says which file to delete.

**Tests.** `StoreTest.writesThatALogHasLostAreReportedAndADivergenceIsNotAmongThem`, whose earlier form asserted the loss, and `TrustTest.aDivergenceOutlastsTheLossOfItsBlocks`.
