# `ordo-ignores-origins-over-http`: an allowed page could not use an Ordo over HTTP

**Found by** a tester of the clients, at `c66272a4`. Rank 3.

**How it showed.** For a page in `rpc.origins`, Ordo answered `OPTIONS` with 405, and named no origin in its other answers. A browser must refuse both. WebSockets worked.

**Cause.** Ordo had only R4's half that refuses.

**Fix.** It answers a browser's question, and names the page in each answer, if that page is allowed (`rpc/access.ts`). The operator's listener still refuses every page.

**Test.** `ordo/test/rpc.test.ts`, "a browser is told that an allowed page may post and read, and that no other may". It checks the headers, with no real browser.
