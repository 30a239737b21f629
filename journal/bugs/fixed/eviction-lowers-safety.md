# `eviction-lowers-safety`: cutting honest members off lowered f

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** By reading. With 199 faulty members of 600, evicting 5 honest ones that are merely cut off leaves 595, where two quorums share just 199. So an outage could cost a right answer.

**Cause.** An election removed silent keys whether or not anyone took their seats. [The roll call's entry](../../decisions/execution/roll-call.md) chose that, for fear of dead members that add up.

**Fix.** A silent key goes only when a candidate from the queue takes its seat in the same step. That uses the allowance for evictions and not that for admissions, since the doubtful seats do not grow. Otherwise f silent members would block their own replacement.

**Cost.** With no candidates, dead members stay. Over a third of them stop finality, as the brief allows, and a running member cannot retire while the others would lack a quorum.
Any candidate can take a silent member's seat, so the assumption about faulty members must count candidates too. The costliest `end` of 1,000 seats takes 113 million of fuel, of 400.

**Tests.** In `runtime/test/elections.test.ts`, "cutting members off never shrinks the set" and the test after it. The fuzzer of elections holds every handover to that.
The tests that wait for an eviction now have a candidate, and the simulator and the fuzzer no longer wait for one without.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
