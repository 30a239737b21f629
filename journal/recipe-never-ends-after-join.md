# `recipe-never-ends-after-join`: the guide's `payOnce` never ends on 4002

**Found by** a tester of applications, at `5d4a5efb`.

**How it showed.** Its node joined past the payment, and it asked for ever. Nothing was paid twice.

**Cause.** It takes every error for a passing one.

**It is open.** The guide says to point it at an archive.

**Test.** `checks/clients/recipe.test.ts` is expected to fail.
