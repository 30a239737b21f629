# `reboot-loses-unfinished-payment`: a reboot could take the only safe way to finish a payment

**Found by** a tester of the operator's tools. Rank 3.

**How it showed.** A wallet command that is cut short is finished by submitting the file that it saved. If a reboot had cleared that, its user could only sign again, and might pay twice.

**Cause.** The file was in the temporary folder, and was not synced.

**Fix.** It is in `~/.local/state/kestrel/unfinished`, and is synced before anything is sent.

**Cost.** A user who cannot write there must set `XDG_STATE_HOME`, and until then nothing is sent. The file of a command that was cut short stays until it is deleted. Submitting it again never pays twice.

**Test.** `SubmissionTest.aPaymentIsSavedWhereARebootKeepsItBeforeItIsSent`. It checks the place and the order, and cuts no power.

**A later tester** killed real commands on two networks, and finished one from its file: it paid once, though submitted twice, and neither another user nor the other network could use it. With no home that it could write to, a command sent nothing.
For a user in the password file, the `~` is the home that is named there, and `HOME` is ignored. No power was cut.
