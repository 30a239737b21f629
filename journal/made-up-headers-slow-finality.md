# `made-up-headers-slow-finality`: what faulty members' votes make a node fetch

**Found by** runs with many faulty members. [Known-faults](known-faults.md) has their figures. Neither run was repeated.

## Votes for blocks that do not exist

**Cause.** Each missing target had an equal turn at the requests, and 199 members can name 2,388. A real block that few peers had was found after 80 to 90 s.

**Fix,** in Kestrel. Each member has one share of the requests, which is divided among its votes for missing blocks. A lookup's wait is weighed by the shares of those who name its block.
At first each vote had a share. A real block with one vote then still waited as before, beside 2,388 others. By arithmetic it now has one request in 200.

**Tests.** `FetchingTest.aHeaderThatManyVotesNameGoesAheadOfOlderMadeUpOnes` and `soDoesOneThatIsAllThatItsOnlyVoterNames`.

## Made-up headers: open

One member's vote makes every node fetch, keep and save the headers within its reach. That is left as it is: a vote that one honest node counts and another cannot may stop a round for good, as [reach](reach.md) shows.
So any lower bound must be one on what a vote may name, which changes which votes count, and cannot be taken up one node at a time.

**Expected failure.** `LongStallTest.bareHeadersThatOneMemberVotesForStayWithinTheBudget`.
