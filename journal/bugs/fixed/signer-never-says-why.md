# `signer-never-says-why`: a signer that failed never said why

**Found by** a tester of the operator's tools, at `4ade88f4`, on real processes.

**How it showed.** Every fatal error, even a typo, printed only a `NoClassDefFoundError`.

**Cause.** The handler of errors named `NoPeers`, whose jar the signer leaves out.

**Fix.** That is now an `OperatorError`.

**Cost.** None.

**Test.** "a signer says what is wrong too" in `checks/clients/settings.test.ts`, which goes through the launcher.
