# `recipe-never-ends-after-join`: the guide's `payOnce` never ends on 4002

**Found by** a tester of applications, at `5d4a5efb`.

**How it showed.** Its node joined past the payment, and it asked for ever. Nothing was paid twice.

**Cause.** It took every error for a passing one.

**Fix.** It throws that error, and the guide says to call it again with an archive.

**Cost.** None.

**Test.** `checks/clients/recipe.test.ts`.
