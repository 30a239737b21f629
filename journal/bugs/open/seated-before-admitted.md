# `seated-before-admitted`: a tiny set seats a key faster than it carries that key's claims (open)

**Found by** the simulator: `bin/lab sim --pairs --seed 561022 --replay 21`. Finality paused for 26 s, and then went on by itself.

**Cause.** A member carries one claim of a candidate in each period (N12.1). The set had one member, and four nodes of two pairs had claims. The second pair was seated after 36 s, when only its slow node's claim had been carried.
That node was absent, and the new set of two needed the key. So its partner had to resume (S8), on the other member's heartbeat, which begins four slots after F (S7.1).

Of 6,000 runs at `a7f6df4c`, two more were late so: 43008/177 and 43024/39, both with `--pairs`. In each, a key passed in a set that had taken over just after the launch.

**Why it is left.** That is the wait of any needed key that restarts. Beating sooner would have every member beat at each short lag of finality, and would only shorten the wait. A set that is larger than its number of candidates carries all their claims at once.

**Test.** `LateStoriesTest.paymentsAreOnTimeWhenAPairIsSeatedBeforeItsSoundNodesClaimIsCarried` is expected to fail. It restarts a candidate's node two blocks before its seat, on the fast preset, and stops the partner.
A payment was late in 8 of 24 runs, and in none if the restart was 17 blocks before. On the full preset it was in 1 of 12. The run above no longer shows it, since changes to the engine have reshuffled it.
