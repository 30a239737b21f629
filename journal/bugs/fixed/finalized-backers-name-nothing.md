# `finalized-backers-name-nothing`: backers that had finalized a standby's claim kept the replaced machine sealing

**Found by** a review of the proof in `spec/safety.md`, and then shown on real processes of both clients at `7cca5b06`.

**How it showed.** Of four members, A is cut off in the round that finalizes its standby's claim, and never gets that block. B and C finalize it, restart before the next, and are in that round again. They meet A, which seals its standby's slots. It takes one failover, and no liar, old disk or wrong clock.

**Cause.** The spec's. A key named its precommit only if the target was above its F, and only once its own lease was nearly over (S7.1). Both conditions go by the *backer's* F, which may be above the claim. The proof took for granted that a backer names what it has precommitted.

**Fix.** Both conditions are gone. A key that has precommitted in its round always has a commitment. It names the target, or F if that is numbered no lower. Receivers are unchanged, so an upgraded backer protects a replaced machine of `7cca5b06` too.

| Other cure | Why not |
|---|---|
| Name the target if it is F too (`>=`) | It passed the real case, but misses a backer whose F has passed the target |
| Always name the target | A target below the receiver's F is not votable, so that member would back nobody, and a restart of all could halt. By argument |
| Name F, but keep the condition on the lease | A backer that restarts in the old round, and follows by justifications, has a recent F and names nothing. `norOneThatRestartsThereWithFarMoreFinalized` stages that |

**Cost.** Between its precommit and the end of its round, a key carries no claim and nothing for peers. That was so only after 4U of a stall.

**Tests.** Without the fix, `FailoverStoriesTest` signed two blocks for one slot in 10 of its 10 tellings, and two tests in `CommitmentsTest` failed. There are three vectors. Random runs had never met it: it needs a restart within one slot of a failover's last round, and a link that passes heartbeats but no block.
