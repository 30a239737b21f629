# `made-up-headers-slow-finality`: what faulty members' votes make a node fetch

**Found by** runs with many faulty members. [Known-faults](../../runs/known-faults.md) has their figures. Neither run was repeated.

## Votes for blocks that do not exist

**Cause.** Each missing target had an equal turn at the requests, and 199 members can name 2,388. A real block that few peers had was found after 80 to 90 s.

**Fix,** in Kestrel. Each member has one share of the requests, which is divided among its votes for missing blocks. A lookup's wait is weighed by the shares of those who name its block.
At first each vote had a share. A real block with one vote then still waited as before, beside 2,388 others. By arithmetic it now has one request in 200.

**Tests.** `FetchingTest.aHeaderThatManyVotesNameGoesAheadOfOlderMadeUpOnes` and `soDoesOneThatIsAllThatItsOnlyVoterNames`.

**In Ordo** each pass drew eight of the missing targets at random. It now draws eight of the members whose targets are missing, and one target of each.
So a faulty member has one share, however many blocks it makes up. By arithmetic, a real block with one vote gets 1 request in 200, where it got 1 in 2,389.

**Test.** `sync.test.ts`, "votes for blocks that do not exist take only their voters' share of the requests". There 201 members name the real block.
Before the fix 3,970 requests came first, in one run. The test allows 40.

## Made-up headers: open

One member's vote makes every node fetch, keep and save the headers within its reach. That is left as it is: a vote that one honest node counts and another cannot may stop a round for good, as [reach](../../decisions/finality/reach.md) shows.
So any lower bound must be one on what a vote may name, which changes which votes count, and cannot be taken up one node at a time.

**Expected failure.** `LongStallTest.bareHeadersThatOneMemberVotesForStayWithinTheBudget`.
