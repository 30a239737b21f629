# `ordo-dies-of-hangup`: a paused Ordo never came back

**Found by** runs with pauses, before `dd0540eb`. Twice an Ordo validator did not come back from a SIGSTOP of 22 s, in a small mixed network. No record of those runs is left.

**How it showed.** Ordo's author staged it again at `c66272a4`, with two Kestrels and up to six Ordos under load. In 42 pauses of 22 s, on both presets and with or without a stall, each Ordo was back within 5 s.
But whenever the shell that had started the network exited during a pause, every paused Ordo died, with no line in its log. That was eight Ordos in two runs.

**Cause.** When a process group loses its shell while a member is stopped, the kernel sends SIGHUP, which ends a process by default.
`nohup` is no help, since Node.js resets an ignored signal when it starts. So a logout also ended an Ordo that ran under `nohup`.
That this is what the first two runs met is a guess.

**Fix.** A node whose log goes to a terminal stops in good order at a hangup. Any other ignores it.

**`ordo-dies-of-closed-log`.** A tester of that fix found that `ordo run | tee` then crashed at its next line, since the pipe had closed. A failed write to the log is now ignored.

**Cost.** Such a node outlives its terminal, and its log is lost.

**Tests.** The first and the fourth of `pause.test.ts`.

**Wrong guesses.** We first looked in the dialling, in the rest of N13, and at the waits of 16U in S15, and found nothing.

## `ordo-aborts-after-hangup`

**Found by** a tester of the operator's tools, at `2e2721c6`. Once its terminal had closed, `ordo run` ended in a native crash, 8 times of 8. And a logout ended `nohup ordo init --discard-history`. Nothing was lost.

**Cause.** As it exits, Node.js resets each terminal that it began with, and aborts if that fails. And only `run` ignored a hangup.

**Fix.** Every command closes its dead terminals as it exits, and ignores a hangup unless its output goes to a terminal (`terminal.ts`).

**Tests.** In `pause.test.ts`, "it stops in good order once its terminal has closed", and the next.
