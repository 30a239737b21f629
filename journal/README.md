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
| Testing, and what it found | [Differential runs](differential-runs.md), [disagreements](disagreements.md), [the simulator](simulator.md), [its liars and excuses](liars-in-the-simulator.md), [a bug in the JIT](jit-bug.md), [scenarios](fault-testing.md), [the history checker](history-checker.md), [the model of stake](modelling-stake.md), [the audit](audit.md), [a cold reading](cold-reading.md), [attacks](attacks.md), [the same, four hops deep](four-hops.md), [real syncs](real-syncs.md), [past checks of the promises](past-checks-of-the-promises.md), [mutation testing](mutation-testing.md), [one pool of cores](test-runner.md), [rolling upgrades](rolling-upgrades.md), [benchmarks that run](benchmarks-that-run.md), [restated tests](restated-tests.md), [expected failures](expected-failures.md), [testing `5d4a5efb`](testing-at-5d4a5efb.md) |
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
| Found at `5d4a5efb`, or in its mends | [all-faults-never-heals](all-faults-never-heals.md), [archive-denies-payment-from-block-one](archive-denies-payment-from-block-one.md), [archive-fills-only-from-boot-nodes](archive-fills-only-from-boot-nodes.md), [archive-pruned-by-one-command](archive-pruned-by-one-command.md), [backup-distrusts-shared-mirror](backup-distrusts-shared-mirror.md), [bad-disk-on-crowded-cores](bad-disk-on-crowded-cores.md), [bad-program-makes-nonce-unused](bad-program-makes-nonce-unused.md), [boot-name-led-to-self](boot-name-led-to-self.md), [busy-connection-closed-as-idle](busy-connection-closed-as-idle.md), [clock-set-back-finalizes-forgery](clock-set-back-finalizes-forgery.md), [command-on-other-clients-folder](command-on-other-clients-folder.md), [command-pays-twice-behind-balancer](command-pays-twice-behind-balancer.md), [cut-off-node-denies-final-block](cut-off-node-denies-final-block.md), [cut-signer-finalizes-refused-block](cut-signer-finalizes-refused-block.md), [damaged-table-aborts-ordo](damaged-table-aborts-ordo.md), [dedot-dies-at-refusal](dedot-dies-at-refusal.md), [distant-indexer-stands-still](distant-indexer-stands-still.md), [divergence-hidden-behind-kestrel](divergence-hidden-behind-kestrel.md), [emptied-pair-node-stays-out](emptied-pair-node-stays-out.md), [expired-still-told-dropped](expired-still-told-dropped.md), [export-deletes-neighbour](export-deletes-neighbour.md), [export-of-no-folder-succeeds](export-of-no-folder-succeeds.md), [false-1010-after-upgrade](false-1010-after-upgrade.md), [flapping-signer-link-fences-own-key](flapping-signer-link-fences-own-key.md), [flipped-bit-drops-synced-writes](flipped-bit-drops-synced-writes.md), [full-block-closes-event-subscribers](full-block-closes-event-subscribers.md), [full-disk-ruins-database](full-disk-ruins-database.md), [garbled-final-block-unreported](garbled-final-block-unreported.md), [half-closed-request-unanswered](half-closed-request-unanswered.md), [halt-drops-accepted-payments](halt-drops-accepted-payments.md), [heir-skips-living-keeper](heir-skips-living-keeper.md), [hot-program-gives-wrong-root](hot-program-gives-wrong-root.md), [indexer-exits-at-rate-limit](indexer-exits-at-rate-limit.md), [indexer-misses-second-event-page](indexer-misses-second-event-page.md), [indexer-stuck-at-full-blocks](indexer-stuck-at-full-blocks.md), [inspect-drops-read-snapshot](inspect-drops-read-snapshot.md), [invalid-payment-runs-after-substitute](invalid-payment-runs-after-substitute.md), [invalid-runs-after-late-fault](invalid-runs-after-late-fault.md), [join-adopts-bad-chain](join-adopts-bad-chain.md), [join-ignores-pins](join-ignores-pins.md), [join-takes-forged-history](join-takes-forged-history.md), [join-waits-without-end](join-waits-without-end.md), [keeper-list-rolled-back](keeper-list-rolled-back.md), [keyless-ordo-refuses-unused-mirror](keyless-ordo-refuses-unused-mirror.md), [keyless-signer-misses-standby](keyless-signer-misses-standby.md), [large-function-stays-interpreted](large-function-stays-interpreted.md), [late-cancel-says-done](late-cancel-says-done.md), [liar-ends-light-command](liar-ends-light-command.md), [liar-kills-light-wallet](liar-kills-light-wallet.md), [liar-makes-payment-look-failed](liar-makes-payment-look-failed.md), [light-client-stale-or-misreads](light-client-stale-or-misreads.md), [limits-of-payments](limits-of-payments.md), [linked-mirror-goes-back-with-data](linked-mirror-goes-back-with-data.md), [long-split-never-heals](long-split-never-heals.md), [lying-node-skips-lease](lying-node-skips-lease.md), [manifest-cut-deletes-tables](manifest-cut-deletes-tables.md), [moved-folder-twins-identity](moved-folder-twins-identity.md), [moved-keeper-gives-nothing-back](moved-keeper-gives-nothing-back.md), [new-data-path-gives-out-nonce](new-data-path-gives-out-nonce.md), [noexec-tmp-without-home](noexec-tmp-without-home.md), [nonce-fate-names-wrong-payment](nonce-fate-names-wrong-payment.md), [old-machine-deletes-standbys-mirror](old-machine-deletes-standbys-mirror.md), [one-address-closes-large-readers](one-address-closes-large-readers.md), [ordo-backlog-lost-at-restart](ordo-backlog-lost-at-restart.md), [ordo-boot-name-led-to-self](ordo-boot-name-led-to-self.md), [ordo-bundle-forgets-vote](ordo-bundle-forgets-vote.md), [ordo-disk-grows-for-ever](ordo-disk-grows-for-ever.md), [ordo-forgets-its-peers](ordo-forgets-its-peers.md), [ordo-ignores-state-home](ordo-ignores-state-home.md), [ordo-keepers-and-answers](ordo-keepers-and-answers.md), [ordo-leveldb-folder-unsynced](ordo-leveldb-folder-unsynced.md), [ordo-passes-divergence-on](ordo-passes-divergence-on.md), [outbid-newcomer-locked-for-ever](outbid-newcomer-locked-for-ever.md), [piped-export-is-spoiled](piped-export-is-spoiled.md), [piped-import-fails-with-checkpoint](piped-import-fails-with-checkpoint.md), [read-error-deletes-finalized-blocks](read-error-deletes-finalized-blocks.md), [recall-asks-wrong-keeper](recall-asks-wrong-keeper.md), [recipe-never-ends-after-join](recipe-never-ends-after-join.md), [refilled-archive-restores-nobody](refilled-archive-restores-nobody.md), [rehearse-skips-wallet-payments](rehearse-skips-wallet-payments.md), [repeated-export-retires-working-key](repeated-export-retires-working-key.md), [repeated-import-counts-again](repeated-import-counts-again.md), [repeated-move-untrusts-on-shared-mirror](repeated-move-untrusts-on-shared-mirror.md), [repeated-switch-stops-finality](repeated-switch-stops-finality.md), [replaced-candidate-never-returns](replaced-candidate-never-returns.md), [replaced-machines-back-each-other](replaced-machines-back-each-other.md), [restart-denies-named-block](restart-denies-named-block.md), [restart-forgets-offence](restart-forgets-offence.md), [restart-waits-for-named-keeper](restart-waits-for-named-keeper.md), [restarted-standby-keeps-claim](restarted-standby-keeps-claim.md), [resting-node-stale-nonce](resting-node-stale-nonce.md), [restored-folder-stays-retired](restored-folder-stays-retired.md), [returning-node-bans-prevoted-block](returning-node-bans-prevoted-block.md), [rust-template-shuts-out-wallets](rust-template-shuts-out-wallets.md), [second-hot-program-differs](second-hot-program-differs.md), [shared-mirror-seals-twice](shared-mirror-seals-twice.md), [signer-gives-way-to-old-claim](signer-gives-way-to-old-claim.md), [signer-trust-does-not-last](signer-trust-does-not-last.md), [signer-trusts-at-stale-height](signer-trusts-at-stale-height.md), [skip-gives-up-finalized](skip-gives-up-finalized.md), [skip-into-voted-rounds](skip-into-voted-rounds.md), [skip-stops-at-sentries](skip-stops-at-sentries.md), [slow-liar-ages-light-answer](slow-liar-ages-light-answer.md), [slow-rewrite-lowers-shared-mirror](slow-rewrite-lowers-shared-mirror.md), [slow-signer-clock-weakens-floors](slow-signer-clock-weakens-floors.md), [stale-list-hangs-new-node](stale-list-hangs-new-node.md), [stuck-node-swallows-route](stuck-node-swallows-route.md), [submit-never-says-beaten](submit-never-says-beaten.md), [subscription-limit-is-not-the-stated](subscription-limit-is-not-the-stated.md), [substitute-changes-final-answer](substitute-changes-final-answer.md), [switch-distrusts-without-auto-resume](switch-distrusts-without-auto-resume.md), [switch-skips-recall](switch-skips-recall.md), [tiny-raise-replaces-after-restart](tiny-raise-replaces-after-restart.md), [trust-refused-on-empty-chain-folder](trust-refused-on-empty-chain-folder.md), [twins-out-of-earshot](twins-out-of-earshot.md), [unmarked-upgrade-parts-versions](unmarked-upgrade-parts-versions.md), [verify-passes-damaged-folder](verify-passes-damaged-folder.md), [waiting-calls-use-up-rate](waiting-calls-use-up-rate.md), [woken-signer-signs-refused-block](woken-signer-signs-refused-block.md) |
| Taken up or found after `a0af39e1` | [backup-takes-working-key](backup-takes-working-key.md), [branch-tables-run-slowly](branch-tables-run-slowly.md), [candidates-take-silent-seats](candidates-take-silent-seats.md), [catching-up-node-swallows-route](catching-up-node-swallows-route.md), [clock-glitch-frees-stake](clock-glitch-frees-stake.md), [clock-step-back-denies-final-block](clock-step-back-denies-final-block.md), [conflict-alarm-forgeable-and-healthy](conflict-alarm-forgeable-and-healthy.md), [crowded-tree-hides-double-seal](crowded-tree-hides-double-seal.md), [deaf-nodes-halt-pairs-for-good](deaf-nodes-halt-pairs-for-good.md), [deep-reorg-floods-slow-link](deep-reorg-floods-slow-link.md), [divergence-outlasts-lost-block](divergence-outlasts-lost-block.md), [false-set-silences-lone-node](false-set-silences-lone-node.md), [false-wrong-clock](false-wrong-clock.md), [far-proof-hides-divergence](far-proof-hides-divergence.md), [flood-keeps-base-price](flood-keeps-base-price.md), [handshakes-from-many-subnets](handshakes-from-many-subnets.md), [healthy-with-some-keys-missing](healthy-with-some-keys-missing.md), [heir-seals-beside-living-holder](heir-seals-beside-living-holder.md), [indexer-exits-at-restart](indexer-exits-at-restart.md), [indexer-exits-behind-balancer](indexer-exits-behind-balancer.md), [invalid-payment-holds-nonce-after-restart](invalid-payment-holds-nonce-after-restart.md), [join-repair-never-ends](join-repair-never-ends.md), [keeper-settles-open-list](keeper-settles-open-list.md), [lacked-vote-halts-the-chain](lacked-vote-halts-the-chain.md), [late-4006](late-4006.md), [later-metadata-goes-unchecked](later-metadata-goes-unchecked.md), [liar-still-locks-the-key](liar-still-locks-the-key.md), [liars-stop-a-join](liars-stop-a-join.md), [light-client-misses-oldest-state](light-client-misses-oldest-state.md), [limits-of-fairness](limits-of-fairness.md), [load-jump-never-recovers](load-jump-never-recovers.md), [lost-logs-author-nothing](lost-logs-author-nothing.md), [made-up-headers-slow-finality](made-up-headers-slow-finality.md), [new-pair-alone-makes-no-blocks](new-pair-alone-makes-no-blocks.md), [no-era-room-full-for-good](no-era-room-full-for-good.md), [nonce-fate-unknown-before-upgrade](nonce-fate-unknown-before-upgrade.md), [offenders-leave-slowly](offenders-leave-slowly.md), [old-pair-upgrades-in-one-order](old-pair-upgrades-in-one-order.md), [one-standby-silences-all-keys](one-standby-silences-all-keys.md), [ordinary-files](ordinary-files.md), [ordo-arrears](ordo-arrears.md), [ordo-held-terms](ordo-held-terms.md), [ordo-late-under-floods](ordo-late-under-floods.md), [ordo-null-justification-of-final-block](ordo-null-justification-of-final-block.md), [ordo-pool-name](ordo-pool-name.md), [ordo-private-offender](ordo-private-offender.md), [ordo-rpc-flood-memory](ordo-rpc-flood-memory.md), [ordo-stall-growth](ordo-stall-growth.md), [pass-hides-second-prevote](pass-hides-second-prevote.md), [pool-name-split-never-heals](pool-name-split-never-heals.md), [price-rises-after-lost-slots](price-rises-after-lost-slots.md), [rehearse-counts-council-call](rehearse-counts-council-call.md), [replaced-folder-takes-standbys-trust](replaced-folder-takes-standbys-trust.md), [request-behind-h2c-offer](request-behind-h2c-offer.md), [restart-in-stall-accepts-nothing](restart-in-stall-accepts-nothing.md), [restart-misses-withdrawal](restart-misses-withdrawal.md), [root-leaves-unreadable-files](root-leaves-unreadable-files.md), [seal-with-no-draw](seal-with-no-draw.md), [sentry-error-names-validator](sentry-error-names-validator.md), [set-aside-blocks-its-nonce](set-aside-blocks-its-nonce.md), [set-aside-nonce-given-out](set-aside-nonce-given-out.md), [share-counts-messages](share-counts-messages.md), [shorter-signing-rules](shorter-signing-rules.md), [sound-node-stays-in-old-set](sound-node-stays-in-old-set.md), [split-rounds-on-short-slots](split-rounds-on-short-slots.md), [stall-grows-without-bound](stall-grows-without-bound.md), [starved-node-falls-behind](starved-node-falls-behind.md), [stop-before-handover](stop-before-handover.md), [thirteenth-stranger-gets-no-votes](thirteenth-stranger-gets-no-votes.md), [two-ordo-pair-no-screening](two-ordo-pair-no-screening.md), [unfunded-copies-fill-gap-room](unfunded-copies-fill-gap-room.md), [unknown-methods-escape-rate](unknown-methods-escape-rate.md), [unpayable-tip-holds-back-rivals](unpayable-tip-holds-back-rivals.md), [unread-large-answers](unread-large-answers.md), [upgrade-with-broken-metadata](upgrade-with-broken-metadata.md), [voting-while-passing](voting-while-passing.md), [wrong-clock-sentry-drops-heartbeats](wrong-clock-sentry-drops-heartbeats.md) |
| Taken up or found after `c66272a4` | [all-faults-misses-price](all-faults-misses-price.md), [arrears-refuse-nonce](arrears-refuse-nonce.md), [attacks-on-crowded-cores](attacks-on-crowded-cores.md), [bar-holds-back-admission](bar-holds-back-admission.md), [chain-in-the-future](chain-in-the-future.md), [clients-differ-on-metadata-14](clients-differ-on-metadata-14.md), [cold-starts-miss-resumption](cold-starts-miss-resumption.md), [costly-programs-miss-their-bound](costly-programs-miss-their-bound.md), [crowd-delays-payments](crowd-delays-payments.md), [dead-node-voids-fees](dead-node-voids-fees.md), [deaf-node-misses-end-of-stall](deaf-node-misses-end-of-stall.md), [empty-loops-stop-ordo](empty-loops-stop-ordo.md), [false-alarm-in-stall](false-alarm-in-stall.md), [false-invalid-blames-woken-node](false-invalid-blames-woken-node.md), [far-ordo-never-reaches-ordo](far-ordo-never-reaches-ordo.md), [half-closed-wait-unanswered](half-closed-wait-unanswered.md), [join-drops-serving-strangers](join-drops-serving-strangers.md), [junk-cuts-pipeline](junk-cuts-pipeline.md), [keeper-ignores-copies-at-block-0](keeper-ignores-copies-at-block-0.md), [known-claim-stops-vouching](known-claim-stops-vouching.md), [large-program-warms-slowly](large-program-warms-slowly.md), [late-block-splits-prevotes](late-block-splits-prevotes.md), [lost-block-witness-is-short](lost-block-witness-is-short.md), [lost-blocks-starve-the-record](lost-blocks-starve-the-record.md), [mixed-journals-give-out-nonce](mixed-journals-give-out-nonce.md), [old-keepers-give-nothing-back](old-keepers-give-nothing-back.md), [old-programs-keep-their-bugs](old-programs-keep-their-bugs.md), [old-quorum-backs-replaced-machine](old-quorum-backs-replaced-machine.md), [ordo-cuts-off-slow-reader](ordo-cuts-off-slow-reader.md), [ordo-dies-of-hangup](ordo-dies-of-hangup.md), [ordo-ignores-origins-over-http](ordo-ignores-origins-over-http.md), [ordo-redials-busy-peer](ordo-redials-busy-peer.md), [ordo-withheld-block-sheds-load](ordo-withheld-block-sheds-load.md), [overload-never-drained](overload-never-drained.md), [pair-standby-votes-late](pair-standby-votes-late.md), [patched-nodes-slow-their-pairs](patched-nodes-slow-their-pairs.md), [power-cut-erases-stamps](power-cut-erases-stamps.md), [record-ends-too-soon](record-ends-too-soon.md), [record-ignores-the-pace](record-ignores-the-pace.md), [redial-starves-slow-peer](redial-starves-slow-peer.md), [rehearse-refuses-same-version-substitute](rehearse-refuses-same-version-substitute.md), [restored-folder-forgets-handover](restored-folder-forgets-handover.md), [restored-next-set-never-lifts-bar](restored-next-set-never-lifts-bar.md), [root-spoils-mirror-without-data](root-spoils-mirror-without-data.md), [seated-before-admitted](seated-before-admitted.md), [side-off-its-ghost](side-off-its-ghost.md), [signer-healthy-with-some-keys](signer-healthy-with-some-keys.md), [slow-shows-raise-false-alarm](slow-shows-raise-false-alarm.md), [stock-clients-miss](stock-clients-miss.md), [stuck-peer-holds-boot-name](stuck-peer-holds-boot-name.md), [substitute-reuses-a-version](substitute-reuses-a-version.md), [unfunded-copies-not-made-again](unfunded-copies-not-made-again.md), [unknown-blocks-hold-websocket](unknown-blocks-hold-websocket.md), [upgrade-splits-incident](upgrade-splits-incident.md), [waiting-verdict-counts-as-load](waiting-verdict-counts-as-load.md), [wiped-soon-after-its-keeper](wiped-soon-after-its-keeper.md), [withdraw-says-done](withdraw-says-done.md) |
