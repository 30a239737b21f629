# `choose-kills-signer`: choosing a client could end the signer

**Found by** a tester of the operator's tools, on real processes. Rank 3; it breaks P47.

**How it showed.** `kestrel signer --choose` ran as root with a umask of 077. The signer, which was another user, exited at once and at each restart. So it did if the file was damaged.

**Cause.** Any failure to read the choice ended the process.

**Fix.** The command makes the file readable by all. One that cannot be read counts as no choice, with a warning.

**Cost.** Any local user who can reach the file can read the choice. A damaged choice is lost, and must be made again.

**Test.** `KestrelNodeTest.aSignerOutlivesADamagedChoiceAndSaysWhenAReadHangs`. No test runs the command as another user.

**A later tester** ran the command as root with a umask of 077, beside a real signer of another user, which took the choice. Another outlived a damaged file, with a warning.
