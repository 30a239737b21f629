# `replaced-candidate-never-returns`: a key with no seat was never taken back

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** A candidate's standby ran for a few seconds. The first node then stayed silent for seven epochs with free seats.

**Cause.** The spec's. A replaced key needed a seat to draw a claim, and a claim to get a seat.

**Fix.** It draws after `ABSENCE`, member or not (S13.2).

**Cost.** Two running candidates take the key in turns, which admission makes safe.

**Test.** The vector "S13.2: so does one that is no member".
