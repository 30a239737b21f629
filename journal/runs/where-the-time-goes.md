# Where the time goes, on 600 validators

*2027-01-10*

**The question.** One machine holds a dozen loaded validators, each a peer of every other, so it cannot show the hops, the slow hosts or the 600 separate voters.
How long does a payment wait at the target's size, beside the least that these links and cores allow? Which phase has the long tail, and who is in it? Where does the network break as the load rises to 8,000 a second?
A rehearsal on 21 hosts tries the scripts first.
