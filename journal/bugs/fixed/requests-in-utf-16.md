# `requests-in-utf-16`: requests that a proxy cannot read were served, and an id came back changed

**Found by** a review of `7cca5b06`.

**Cause.** Jackson guesses the encoding of bytes, and reads a number with an exponent as a double. So a request in UTF-16 could pass a proxy that filters by method, and the id `1e400` came back as `"Infinity"`.

**Fix.** `RequestText` checks that the bytes are UTF-8, which also rules out overlong forms, and turns the guess off. It still skips a byte order mark.
A request whose id has a fraction or an exponent is read a second time, for that id's text.

**Not chosen.** `BigDecimal` for all such numbers gives `1E+400`, and would hand the methods numbers such as `1e999999999`.

**Tests.** `RequestTextTest`, and `RefusalsTest.anIdComesBackAsItWasWritten`.
