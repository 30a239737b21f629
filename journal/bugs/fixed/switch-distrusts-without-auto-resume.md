# `switch-distrusts-without-auto-resume`: a command took a log's trust

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** With `auto_resume = false`, a switch or an export gave an untrusted history.

**Cause.** Kestrel applied the setting whenever it opened the logs. S10 applies it only to a start.

**Fix.** Commands ignore it.

**Cost.** None.

**Test.** `TroubleTest.aCommandIsNoStartSoItKeepsALogTrustedWithoutAutoResume`.
