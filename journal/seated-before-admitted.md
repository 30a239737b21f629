# `seated-before-admitted`: a tiny set seats a key faster than it carries that key's claims (open)

**Found by** the simulator: `bin/lab sim --pairs --seed 561022 --replay 21`. Finality paused for 26 s, and then went on by itself.

**Cause.** A member carries one claim of a candidate in each period (N12.1). The set had one member, and four nodes of two pairs had claims. The second pair was seated after 36 s, when only its slow node's claim had been carried.
That node was absent, and the new set of two needed the key. So its partner had to resume (S8), on the other member's heartbeat, which begins four slots after F (S7.1).

**Why it is left.** That is the wait of any needed key that restarts. Beating sooner would have every member beat at each short lag of finality, and would only shorten the wait. A set that is larger than its number of candidates carries all their claims at once.

**Test.** `SimulatorTest.andWhenAPairIsSeatedBeforeItsSoundNodesClaimIsCarried` is expected to fail.
