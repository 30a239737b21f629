# What stock clients look for, and do not find (open)

None of these is a wrong answer. Each has a test that is expected to fail.

| Name | What is missing | Why it is left | Test, in `checks/clients/` |
|---|---|---|---|
| `author-not-found` | A block's author, for Subsquid and polkadot.js's `derive` | They read it from the digest of an engine that they know, such as BABE or Aura. Adding one changes every header, so all nodes would have to change at once. No program can stand in for it. From version 6 on, each block's event `Authorship.Authored` names the author instead | `missed.ts` |
| `wallets-miss-calls` | `system_peers`, and at Ordo `system_dryRun` | The spec asks for neither. Ordo serves the dry run's runtime API, and `system_peers` would show a sentry's hidden validators | `missed.ts` |
| `hosted-apps-refused` | The hosted Apps page gets 403 from `bin/lab up` | R4 refuses every page that the operator has not listed in `rpc.origins`, and the lab lists no other party's site for them | `operator.test.ts` |
