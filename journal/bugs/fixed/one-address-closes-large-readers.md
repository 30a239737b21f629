# `one-address-closes-large-readers`: a silent address had large readers closed

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** With 128 unfinished requests from one address, nobody else could read 1 MB.

**Cause.** When memory was short the fullest connection was closed, whatever its address.

**Fix.** It is now the fullest connection of the fullest address.

**Cost.** None. So many addresses that each holds less than the answer can still do it.

**Test.** `BacklogTest.manySmallHoldingsOfOneAddressGoBeforeALargeOneOfAnother`.
