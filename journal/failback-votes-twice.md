# `failback-votes-twice`: switching back from a standby can cast two votes in one round

**Open.** Found by the simulator, in the test that was written for [`failback-seals-twice`](failback-seals-twice.md). It was seen in Kestrel, and the rules are the spec's.

**How it showed.** The standby was cut off, and two slots later the old process, still running, was joined again. It signed a second prevote for one round. With four slots between the two, no telling did.

**Cause,** by reading. The others are still in the round in which the standby last voted. The old process listens, hears nobody, and votes there. In a stall, no gap is long enough.

**Why it is open.** A key that is passed over (S4) could keep out of that round, but the round may need it in order to end. It would have to pass there, as after a restart (S8.1), in both clients. There was no time to try that.
Until then, stop the standby and restart the old process before switching back.

**Test.** `norOneThatIsBackInTheRoundInWhichItsStandbyWasCutOff` in `OutageStoriesTest`, expected to fail.
