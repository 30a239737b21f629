# What stock clients look for, and do not find (open)

None of these is a wrong answer. Each has a test that is expected to fail.

| Name | What is missing | Why it is left | Test, in `checks/clients/` |
|---|---|---|---|
| `author-not-found` | A block's author, for Subsquid and polkadot.js's `derive` | They read it from the digest of an engine that they know, such as BABE or Aura. Adding one changes every header, so all nodes would have to change at once | `missed.ts` |
| `wallets-miss-calls` | `remark`, the total issuance, `system_peers` and `system_dryRun` | Each is a new feature. The first two need a new program, and `system_peers` would show a sentry's hidden validators | `missed.ts` |
| `hosted-apps-refused` | The hosted Apps page gets 403 from `bin/lab up` | R4 refuses every page that the operator has not listed in `rpc.origins`, and the lab lists no other party's site for them | `operator.test.ts` |
