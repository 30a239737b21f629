# `unknown-methods-escape-rate`: two small faults of the RPC server

**Found by** a tester of the public service, at `5d4a5efb`. Rank 3.

**How it showed.** Calls of methods that do not exist were not counted towards an address's rate. And a request with a header of 9 kB got 405.

**Cause.** The method was looked up before the rate. Every request that did not parse was taken for a wrong HTTP method.

**Fix.** The rate comes first. A header that is too long gets 431, and any other broken request 400.

**Cost.** None.

**Test.** `PublicServiceTest.soDoCallsOfMethodsThatDoNotExist`, and `HttpTurnsTest.aHeaderThatIsTooLongIsCalledSo`.
