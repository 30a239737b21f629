# `gateway-error-denies-paid-payment`: a gateway's error was taken for a verdict

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** A gateway answered -32000 for a payment that ran. `pay` threw that, and a feed ended at it.

**Cause.** Any code that the client did not know counted as lasting.

**Fix.** Only the five lasting codes do. All others are tried again.

**Cost.** None.

**Test.** In `light/test/payment-client.test.ts`: "a gateway's own error is no verdict".
