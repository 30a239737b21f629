## In Ordo

An old log now takes up its mirror and stays trusted, unless the two have different votes in one place. `ordo/test/folder.test.ts` shows both. Two tests that expected such a log to be untrusted now expect all that it had signed to be back.
`ordo/test/network.test.ts` ends a stall with such a log. Its older test, in which a rolled-back log must not end one, now loses the mirror too.
