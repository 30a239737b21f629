# `dedot-dies-at-refusal`: a refusal ended a dedot wallet's process

**Found by** a tester of applications, at `5d4a5efb`.

**How it showed.** With `untilFinalized()`, error 1016 became an unhandled rejection.

**Cause.** The library rejects only the other of its two promises.

**Fix.** The guide and its example await both. The fault stays in the library.

**Test.** `libraries.test.ts` runs the example, but not through a refusal.
`library-faults.test.ts` shows the library's fault, and is expected to fail. A node could hide it only by not refusing.
