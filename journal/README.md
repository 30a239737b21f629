# The journal

Why Tessera and Kestrel are the way they are. Each file holds one decision or one bug: the problem
and how we knew of it, the options with their numbers, the choice, and what failed on the way.

Begin with the current page of each large design.

| Design | Page |
|---|---|
| Finality in one round of votes after each block | [Voting at once](fast-finality.md) |
| Which process holds a key | [Terms](terms.md) |
| Two clients behind one signer | [Pairs](pairs.md) |
| Losing no payment | [One record for each nonce](one-record-for-each-nonce.md) |
| Executing a block before it comes | [Replaying calls](replaying-calls.md) |
| The state on disk | [Rows as patches](rows-as-patches.md) |
| Who is sent what | [Routes](routes.md) |
| Finality in a second | [The fast preset](fast-preset.md) |

## Decisions

| About | Entries |
|---|---|
| The aim | [The main job](main-job-and-target.md), [the spec first](spec-first.md), [why it was amended](spec-amendments.md), [public formats](public-formats.md), [parting the spec](parting-the-spec.md) |
| Finality | [Voting at once](fast-finality.md), [backup authors](backup-authors.md), [which backup goes next](voters-first.md), [counting votes](counting-votes.md), [how far a vote reaches](reach.md), [vote gossip](vote-gossip.md), [overload](overload.md), [conflicting finality](conflicting-finality.md) |
| Never signing twice | [Deleting the waits](deleting-the-waits.md), [coming back](coming-back.md), [freshness by challenge](freshness-by-challenge.md), [wrong clocks](wrong-clocks.md), [chain clocks that part](parted-clocks.md), [which clock to believe](confirmed-time.md), [hearing a twin](twins.md), [keeping what a vote needs](saved-rounds.md), [the order of signing](signing-order.md), [switching and shadowing](switching-and-shadowing.md), [a vote that nobody had](own-votes-dropped.md), [two nodes behind one signer](pairs.md), [a log in any order](signing-in-any-order.md), [a node answers every wish](pairs-answer-every-wish.md), [pairs against generated bugs](pairs-mutants.md), [terms](terms.md), [claims in pairs](claims-in-pairs.md) |
| Execution | [The program](the-program.md), [the sandbox](sandbox.md), [the allocator](bump-allocator.md), [outcomes](outcomes-not-events.md), [fuel prices](fuel-prices.md), [fees in a flood](fees-in-a-flood.md), [running ahead](running-ahead.md), [replaying calls](replaying-calls.md), [confirming a rejection](confirming-a-rejection.md), [large blocks](large-blocks.md), [the stake](stake.md), [building the stake](building-stake.md), [a roll call before each handover](roll-call.md), [a wallet's questions](queries.md) |
| The node | [The layout](layout.md), [the loop and the pool](pool-and-loop.md), [stepping the real node](stepping-the-node.md), [what a full pool keeps](fair-pool.md), [who waits after a lost slot](sharing-a-queue.md), [saving what was accepted](accepted-transactions.md), [keeping it until it is final](accepted-means-kept.md), [a share for each address](rpc-shares.md), [sync](sync-without-modes.md), [one fetcher](one-fetcher.md), [prices for peers](prices.md), [blocks in slots far ahead](far-slots.md), [joining](joining.md), [what a join trusts](what-a-join-trusts.md), [a chain that went back](chain-gone-back.md), [the state's layout](state-layout.md), [row files](row-files.md), [forgetting blocks](forgetting-blocks.md), [serving crowds](serving-crowds.md), [measuring it](measuring-the-real-node.md), [starting together](starting-together.md), [one record for each nonce](one-record-for-each-nonce.md), [features in the greeting](features-in-the-greeting.md), [the operator's listener](operator-listener.md), [stored formats](stored-formats.md) |
| Speed | [The fast preset](fast-preset.md), [routes](routes.md), [short queues](short-queues.md), [the cost of an event](cost-of-an-event.md), [signatures in lanes](signatures-in-lanes.md), [submissions in groups](submissions-in-groups.md), [each call once](each-call-once.md), [rows as patches](rows-as-patches.md), [updating rows in place](updating-rows-in-place.md), [the syncs of a vote](syncs-of-a-vote.md), [votes from few peers](few-suppliers.md), [overlapping blocks](overlapping-blocks.md), [a quicker start](a-quicker-start.md), [early submissions](early-submissions.md), [late rivals](late-rivals.md), [a backlog on short slots](backlog-on-short-slots.md), [the whole network](whole-network.md) |
| Operators, exchanges and wallets | [Pinned peers](pinned-peers.md), [public RPC](public-rpc.md), [archives and snapshots](archives-and-snapshots.md), [the light client](light-client.md), [substitutes](substitutes.md), [programs in Rust](rust-programs.md) |
| Records | [Past changes](past-changes.md), [past results](past-results.md), [of importing](earlier-import-results.md), [of outages](first-outages.md), [of 800 nodes](eight-hundred-nodes.md), [the known faults in detail](known-faults.md) |
| Testing, and what it found | [Differential runs](differential-runs.md), [disagreements](disagreements.md), [the simulator](simulator.md), [its liars and excuses](liars-in-the-simulator.md), [a bug in the JIT](jit-bug.md), [scenarios](fault-testing.md), [the history checker](history-checker.md), [the model of stake](modelling-stake.md), [the audit](audit.md), [a cold reading](cold-reading.md), [attacks](attacks.md), [the same, four hops deep](four-hops.md), [real syncs](real-syncs.md), [past checks of the promises](past-checks-of-the-promises.md), [mutation testing](mutation-testing.md), [one pool of cores](test-runner.md), [rolling upgrades](rolling-upgrades.md), [benchmarks that run](benchmarks-that-run.md), [restated tests](restated-tests.md) |
| Ordo | [Its language](ordo-language.md), [its node](ordo-node.md), [its database](ordo-leveldb.md), [its pages](ordo-pages.md), [its speed](ordo-speed.md), [among 600 voters](ordo-flat-profile.md), [its structure](ordo-structure.md), [the cost of its votes](ordo-voting.md), [its units of time](ordo-units.md), [its pinned peers](ordo-pins.md), [on a slow link](ordo-slow-link.md), [its review](ordo-review.md), [its clocks](ordo-clocks.md), [its prices](ordo-prices.md), [under overload](ordo-overload.md), [its costliest blocks](ordo-costs.md), [checking programs](ordo-validity.md), [behind a signer](ordo-pairs.md), [generated bugs](ordo-mutants.md), [unproven claims](ordo-claims.md), [accepted transactions](ordo-accepted.md), [a hostile reading](ordo-hostile-reading.md), [its records](ordo-records.md), [its claims](ordo-terms.md) |

An entry is written when the decision is made, and describes that moment. `spec/` says what holds now.

Two labels mark figures that did not come from this repository's code:

- **Model**: a simulation or a calculation of a design.
- **Early experiment**: a short run of trial code on a shared Xeon VM. Expect 20-30% of noise.

The code behind both was discarded, so those figures cannot be reproduced from here. They explain
choices, and are no claim about how Kestrel performs.

## Bugs

Each says how the bug showed, what caused it, the fix and its cost, and the test. [The known issues](../README.md#known-issues) say which are still open.

| About | Entries |
|---|---|
| Tests that failed by chance | [launch-race](launch-race.md), [flaky-tests](flaky-tests.md), [ordo-stalled-tests](ordo-stalled-tests.md), [starved-scenarios](starved-scenarios.md), [head-steps-back](head-steps-back.md) |
| Lost data and wrong answers | [late-usurped](late-usurped.md), [long-range-on-restart](long-range-on-restart.md), [import-trusts-old-keys](import-trusts-old-keys.md), [subscription-ids-reused](subscription-ids-reused.md), [stale-but-not-found](stale-but-not-found.md), [invalid-but-finalized](invalid-but-finalized.md), [ask-another-pays-twice](ask-another-pays-twice.md), [sufficient-pair-one-copy](sufficient-pair-one-copy.md), [switch-gives-out-nonce](switch-gives-out-nonce.md), [stock-nonce-replaces](stock-nonce-replaces.md), [untipped-rival-replaces](untipped-rival-replaces.md), [reboot-loses-unfinished-payment](reboot-loses-unfinished-payment.md), [same-nonce-pays-twice](same-nonce-pays-twice.md), [old-import-forgets-nonce](old-import-forgets-nonce.md), [submit-misses-old-payment](submit-misses-old-payment.md), [export-empties-history](export-empties-history.md), [ordo-export-replaces-link](ordo-export-replaces-link.md), [old-jars-run](old-jars-run.md), [hung-signer-says-healthy](hung-signer-says-healthy.md), [choose-kills-signer](choose-kills-signer.md), [refused-for-funds-pays-twice](refused-for-funds-pays-twice.md), [rehearse-skips-validate](rehearse-skips-validate.md), [switch-misses-default-seed-file](switch-misses-default-seed-file.md), [signer-healthy-without-keys](signer-healthy-without-keys.md), [node-healthy-without-keys](node-healthy-without-keys.md), [hung-node-says-do-nothing](hung-node-says-do-nothing.md), [join-takes-wrong-set](join-takes-wrong-set.md), [join-waits-for-ever](join-waits-for-ever.md), [join-asks-the-wrong-peer](join-asks-the-wrong-peer.md), [search-lags-behind-stale](search-lags-behind-stale.md), [joined-node-finds-nothing](joined-node-finds-nothing.md), [small-client-answers](small-client-answers.md), [join-resumes-other-chain](join-resumes-other-chain.md), [disagreement-goes-unreported](disagreement-goes-unreported.md), [manifest-hole](manifest-hole.md), [lost-chain-signs-and-accepts](lost-chain-signs-and-accepts.md), [next-nonce-loses-a-payment](next-nonce-loses-a-payment.md), [restart-revives-let-go](restart-revives-let-go.md), [journal-damage](journal-damage.md), [old-journal-wins](old-journal-wins.md), [kept-not-offered-in-stall](kept-not-offered-in-stall.md), [expired-holds-nonce](expired-holds-nonce.md), [invalid-after-replacing-pays-twice](invalid-after-replacing-pays-twice.md), [expired-at-head-gives-nonce](expired-at-head-gives-nonce.md), [transfer-command-pays-twice](transfer-command-pays-twice.md), [http-answers-swapped](http-answers-swapped.md), [resend-is-an-error](resend-is-an-error.md), [key-files-replaced](key-files-replaced.md), [archive-join](archive-join.md), [sweep-races-new-file](sweep-races-new-file.md), [one-copy](one-copy.md), [lost-disk-gives-out-nonce](lost-disk-gives-out-nonce.md), [long-stall-drops-payments](long-stall-drops-payments.md), [outage-drops-accepted-payments](outage-drops-accepted-payments.md), [payments-expire-after-pause](payments-expire-after-pause.md), [one-unit-tip-flood](one-unit-tip-flood.md), [upgrade-breaks-fee-bound](upgrade-breaks-fee-bound.md), [false-status](false-status.md), [status-goes-back](status-goes-back.md), [expired-told-dropped](expired-told-dropped.md), [justification-becomes-null](justification-becomes-null.md), [dedot-dies-in-reorg](dedot-dies-in-reorg.md), [late-watch-names-deleted-block](late-watch-names-deleted-block.md), [subsquid-dates-1970](subsquid-dates-1970.md), [status-times-out](status-times-out.md), [two-payments-one-paid](two-payments-one-paid.md), [block-written-late](block-written-late.md), [next-nonce-skips-dead-payments](next-nonce-skips-dead-payments.md), [refused-nonce-given-out](refused-nonce-given-out.md), [switch-forgets-sender](switch-forgets-sender.md), [dead-behind-live-holds-nonce](dead-behind-live-holds-nonce.md), [forgotten-divergence](forgotten-divergence.md), [old-upgrade-block-diverges](old-upgrade-block-diverges.md), [ecdsa-is-offered](ecdsa-is-offered.md), [small false answers](false-answers.md), [the first faults of the records](first-faults-of-the-records.md) |
| Signing, and pairs | [failover](failover.md), [hidden-answer](hidden-answer.md), [false-alarm-after-heal](false-alarm-after-heal.md), [restart-forgets-to-yield](restart-forgets-to-yield.md), [restarted-twins-seal](restarted-twins-seal.md), [skip-shows-round-one](skip-shows-round-one.md), [flapping-failover-seals-twice](flapping-failover-seals-twice.md), [failback-stops-a-pair](failback-stops-a-pair.md), [restarted-pair-seals-twice](restarted-pair-seals-twice.md), [pair-back-through-a-full-node](pair-back-through-a-full-node.md), [fail-over-signer-never-waits](fail-over-signer-never-waits.md), [lagging-node-consents](lagging-node-consents.md), [unjudged-drafts-halt](unjudged-drafts-halt.md), [held-wish-passes-partner](held-wish-passes-partner.md), [lone-node-held-back](lone-node-held-back.md), [failover-heals-in-a-stall](failover-heals-in-a-stall.md), [failback-seals-twice](failback-seals-twice.md), [failback-votes-twice](failback-votes-twice.md), [cut-at-handover-seals-twice](cut-at-handover-seals-twice.md), [lease-kept-by-a-full-node](lease-kept-by-a-full-node.md), [suspended-failback-seals-twice](suspended-failback-seals-twice.md), [signer-twin](signer-twin.md), [signer-by-gossip](signer-by-gossip.md), [mirror-ignored](mirror-ignored.md), [lone-skip](lone-skip.md), [signer-launch-never-ends](signer-launch-never-ends.md), [restored-machine](restored-machine.md), [old-folders-halt-the-chain](old-folders-halt-the-chain.md), [lagging-partner](lagging-partner.md), [other-ways-to-sign-twice](other-ways-to-sign-twice.md), [liar-locks-the-key](liar-locks-the-key.md), [lagging-partner-untrusted](lagging-partner-untrusted.md), [untrusted-pair-stalls](untrusted-pair-stalls.md), [silent-connection](silent-connection.md), [pair-node-cannot-catch-up](pair-node-cannot-catch-up.md), [excused-failures](excused-failures.md), [unseen-rollback](unseen-rollback.md), [pair-misses](pair-misses.md), [nested-certificate](nested-certificate.md), [early-split](early-split.md), [false-alarm-deaf-node-and-restart](false-alarm-deaf-node-and-restart.md), [deaf-node-vetoes-its-pair](deaf-node-vetoes-its-pair.md) |
| Crashes, hangs and halts | [slow-link-never-catches-up](slow-link-never-catches-up.md), [overdue-requests-keep-drafts](overdue-requests-keep-drafts.md), [a-dropped-block-that-never-ends](a-dropped-block-that-never-ends.md), [tiny-frames](tiny-frames.md), [clock-step-past-lock](clock-step-past-lock.md), [switch-to-unread-folder](switch-to-unread-folder.md), [upgrade-old-rounds-crash](upgrade-old-rounds-crash.md), [key-updates](key-updates.md), [costly-hellos](costly-hellos.md), [buffer-squat](buffer-squat.md), [made-up-set-fills-heap](made-up-set-fills-heap.md), [bare-headers-freeze-sync](bare-headers-freeze-sync.md), [aborting-reports](aborting-reports.md), [ordo-batch-id](ordo-batch-id.md), [ordo-chunks](ordo-chunks.md), [json-heap](json-heap.md), [upgrade-hang](upgrade-hang.md), [expect-log-flood](expect-log-flood.md), [first-start-cut](first-start-cut.md), [memory-spike](memory-spike.md), [damaged-log-hangs](damaged-log-hangs.md), [pruned-peers](pruned-peers.md), [must-join-is-not-said](must-join-is-not-said.md), [join-through-a-joined-node](join-through-a-joined-node.md), [stall-fills-disk](stall-fills-disk.md), [bare-headers-keep-forks](bare-headers-keep-forks.md), [dropped-own-block-contests](dropped-own-block-contests.md), [surrounded](surrounded.md), [cheap-offenders](cheap-offenders.md), [split-incidents](split-incidents.md), [eviction-lowers-safety](eviction-lowers-safety.md), [evicted-handover-late](evicted-handover-late.md), [bad-ghost-outlasts-the-patch](bad-ghost-outlasts-the-patch.md), [offence-without-evidence](offence-without-evidence.md), [bad-upgrade](bad-upgrade.md), [probation-has-no-draw](probation-has-no-draw.md), [unpayable-account](unpayable-account.md), [table-squat](table-squat.md), [small-holes](small-holes.md), [untested-guards](untested-guards.md), [ping-flood](ping-flood.md), [submissions-hang-after-a-pause](submissions-hang-after-a-pause.md), [packed-key-updates](packed-key-updates.md), [log-gap](log-gap.md), [cheap-heads](cheap-heads.md), [transfer-flood](transfer-flood.md), [pause-drops-handshakes](pause-drops-handshakes.md), [flood-starves-copies](flood-starves-copies.md), [unkept-pins-shares](unkept-pins-shares.md) |
