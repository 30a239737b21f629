# The journal

Why Tessera and Kestrel are the way they are. Each file holds one decision or one bug: the problem
and how we knew of it, the options with their numbers, the choice, and what failed on the way.

Begin with the current page of each large design.

| Design | Page |
|---|---|
| Finality in one round of votes after each block | [Voting at once](decisions/finality/fast-finality.md) |
| Which process holds a key | [Terms](decisions/signing/terms.md) |
| Two clients behind one signer | [Pairs](decisions/signing/pairs.md) |
| Losing no payment | [One record for each nonce](decisions/node/one-record-for-each-nonce.md) |
| Executing a block before it comes | [Replaying calls](decisions/execution/replaying-calls.md) |
| The state on disk | [Rows as patches](decisions/speed/rows-as-patches.md) |
| Who is sent what | [Routes](decisions/speed/routes.md) |
| Votes and payments among 600 validators | [Trees](decisions/speed/trees.md) |
| Finality in a second | [The fast preset](decisions/speed/fast-preset.md) |

## Decisions

Each area is a folder of [`decisions/`](decisions/), and the records of past runs are in [`runs/`](runs/).

| About | Entries |
|---|---|
| The aim | [The main job](decisions/aim/main-job-and-target.md), [the spec first](decisions/aim/spec-first.md), [why it was amended](decisions/aim/spec-amendments.md), [public formats](decisions/aim/public-formats.md), [parting the spec](decisions/aim/parting-the-spec.md) |
| Finality | [Voting at once](decisions/finality/fast-finality.md), [backup authors](decisions/finality/backup-authors.md), [which backup goes next](decisions/finality/voters-first.md), [authors' words](decisions/finality/words.md), [counting votes](decisions/finality/counting-votes.md), [how far a vote reaches](decisions/finality/reach.md), [vote gossip](decisions/finality/vote-gossip.md), [overload](decisions/finality/overload.md), [conflicting finality](decisions/finality/conflicting-finality.md) |
| Never signing twice | [Deleting the waits](decisions/signing/deleting-the-waits.md), [coming back](decisions/signing/coming-back.md), [freshness by challenge](decisions/signing/freshness-by-challenge.md), [wrong clocks](decisions/signing/wrong-clocks.md), [chain clocks that part](decisions/signing/parted-clocks.md), [which clock to believe](decisions/signing/confirmed-time.md), [hearing a twin](decisions/signing/twins.md), [heartbeats take every path](decisions/signing/heartbeats-take-every-path.md), [keeping what a vote needs](decisions/signing/saved-rounds.md), [the order of signing](decisions/signing/signing-order.md), [switching and shadowing](decisions/signing/switching-and-shadowing.md), [a vote that nobody had](decisions/signing/own-votes-dropped.md), [two nodes behind one signer](decisions/signing/pairs.md), [a log in any order](decisions/signing/signing-in-any-order.md), [a node answers every wish](decisions/signing/pairs-answer-every-wish.md), [pairs against generated bugs](decisions/signing/pairs-mutants.md), [terms](decisions/signing/terms.md), [terms that fall](decisions/signing/falling-terms.md), [claims in pairs](decisions/signing/claims-in-pairs.md) |
| Execution | [The program](decisions/execution/the-program.md), [the sandbox](decisions/execution/sandbox.md), [large programs](decisions/execution/large-programs.md), [a second opinion](decisions/execution/second-opinion.md), [the allocator](decisions/execution/bump-allocator.md), [outcomes](decisions/execution/outcomes-not-events.md), [fuel prices](decisions/execution/fuel-prices.md), [fees in a flood](decisions/execution/fees-in-a-flood.md), [running ahead](decisions/execution/running-ahead.md), [replaying calls](decisions/execution/replaying-calls.md), [predicting conflicts](decisions/execution/predicting-conflicts.md), [confirming a rejection](decisions/execution/confirming-a-rejection.md), [large blocks](decisions/execution/large-blocks.md), [the stake](decisions/execution/stake.md), [building the stake](decisions/execution/building-stake.md), [a roll call before each handover](decisions/execution/roll-call.md), [a wallet's questions](decisions/execution/queries.md) |
| The node | [The layout](decisions/node/layout.md), [parting `Consensus`](decisions/node/parting-consensus.md), [the loop and the pool](decisions/node/pool-and-loop.md), [stepping the real node](decisions/node/stepping-the-node.md), [refusing early](decisions/node/refusing-early.md), [steady under overload](decisions/node/steady-under-overload.md), [wallets that come back](decisions/node/wallets-that-come-back.md), [one measure at the door](decisions/node/one-measure-at-the-door.md), [one share for the network](decisions/node/one-share-for-the-network.md), [paying for needed votes](decisions/node/paying-for-needed-votes.md), [what a full pool keeps](decisions/node/fair-pool.md), [who waits after a lost slot](decisions/node/sharing-a-queue.md), [saving what was accepted](decisions/node/accepted-transactions.md), [keeping it until it is final](decisions/node/accepted-means-kept.md), [a share for each address](decisions/node/rpc-shares.md), [sync](decisions/node/sync-without-modes.md), [one fetcher](decisions/node/one-fetcher.md), [prices for peers](decisions/node/prices.md), [blocks in slots far ahead](decisions/node/far-slots.md), [joining](decisions/node/joining.md), [what a join trusts](decisions/node/what-a-join-trusts.md), [a chain that went back](decisions/node/chain-gone-back.md), [the state's layout](decisions/node/state-layout.md), [row files](decisions/node/row-files.md), [forgetting blocks](decisions/node/forgetting-blocks.md), [serving crowds](decisions/node/serving-crowds.md), [measuring it](decisions/node/measuring-the-real-node.md), [starting together](decisions/node/starting-together.md), [one record for each nonce](decisions/node/one-record-for-each-nonce.md), [features in the greeting](decisions/node/features-in-the-greeting.md), [the operator's listener](decisions/node/operator-listener.md), [stored formats](decisions/node/stored-formats.md) |
| Speed | [The fast preset](decisions/speed/fast-preset.md), [a cheap return](decisions/speed/a-cheap-return.md), [routes](decisions/speed/routes.md), [near peers](decisions/speed/near-peers.md), [trees](decisions/speed/trees.md), [giving way](decisions/speed/giving-way.md), [what a payment costs](decisions/speed/cost-of-a-payment.md), [short queues](decisions/speed/short-queues.md), [a submission through RPC](decisions/speed/a-submission-through-rpc.md), [the cost of an event](decisions/speed/cost-of-an-event.md), [signatures in lanes](decisions/speed/signatures-in-lanes.md), [lanes that stay cold](decisions/speed/lanes-that-stay-cold.md), [submissions in groups](decisions/speed/submissions-in-groups.md), [each call once](decisions/speed/each-call-once.md), [rows as patches](decisions/speed/rows-as-patches.md), [updating rows in place](decisions/speed/updating-rows-in-place.md), [the syncs of a vote](decisions/speed/syncs-of-a-vote.md), [votes from few peers](decisions/speed/few-suppliers.md), [overlapping blocks](decisions/speed/overlapping-blocks.md), [a quicker start](decisions/speed/a-quicker-start.md), [early submissions](decisions/speed/early-submissions.md), [late rivals](decisions/speed/late-rivals.md), [a backlog on short slots](decisions/speed/backlog-on-short-slots.md), [the whole network](decisions/speed/whole-network.md), [Kestrel's two paths](decisions/speed/two-paths.md), [one record for each transaction](decisions/speed/one-record-for-each-transaction.md), [a lazy pool](decisions/speed/lazy-pool.md) |
| Operators, exchanges and wallets | [Pinned peers](decisions/users/pinned-peers.md), [public RPC](decisions/users/public-rpc.md), [archives and snapshots](decisions/users/archives-and-snapshots.md), [the light client](decisions/users/light-client.md), [substitutes](decisions/users/substitutes.md), [programs in Rust](decisions/users/rust-programs.md), [receipts and feeds](decisions/users/receipts.md) |
| Records | [Past changes](runs/past-changes.md), [past results](runs/past-results.md), [attacks](runs/past-attacks.md) and [floods](runs/past-floods.md), [the last check of 0.3.0](runs/last-check-of-0.3.0.md), [testing after it](runs/testing-after-0.3.0.md), [two changes to signing](runs/signing-after-0.3.0.md), [earlier checks](runs/earlier-checks.md), [of importing](runs/earlier-import-results.md), [of outages](runs/first-outages.md), [of 800 nodes](runs/eight-hundred-nodes.md), [of one member](runs/one-member-at-9325c9d4.md), [of the fast preset on many machines](runs/fast-preset-on-many-machines.md), [beside 0.2.0](runs/beside-7cca5b06.md), [beside `4ade88f4`](runs/beside-4ade88f4.md), [where the time goes](runs/where-the-time-goes.md), [the known faults in detail](runs/known-faults.md) |
| Testing, and what it found | [Differential runs](decisions/testing/differential-runs.md), [disagreements](decisions/testing/disagreements.md), [the simulator](decisions/testing/simulator.md), [its liars and excuses](decisions/testing/liars-in-the-simulator.md), [a bug in the JIT](decisions/testing/jit-bug.md), [scenarios](decisions/testing/fault-testing.md), [the history checker](decisions/testing/history-checker.md), [the model of stake](decisions/testing/modelling-stake.md), [the audit](decisions/testing/audit.md), [a cold reading](decisions/testing/cold-reading.md), [attacks](decisions/testing/attacks.md), [the same, four hops deep](decisions/testing/four-hops.md), [real syncs](decisions/testing/real-syncs.md), [past checks of the promises](runs/past-checks-of-the-promises.md), [mutation testing](decisions/testing/mutation-testing.md), [one pool of cores](decisions/testing/test-runner.md), [rolling upgrades](decisions/testing/rolling-upgrades.md), [benchmarks that run](decisions/testing/benchmarks-that-run.md), [restated tests](decisions/testing/restated-tests.md), [expected failures](decisions/testing/expected-failures.md), [testing `5d4a5efb`](runs/testing-at-5d4a5efb.md) |
| Ordo | [Its language](decisions/ordo/ordo-language.md), [its node](decisions/ordo/ordo-node.md), [its database](decisions/ordo/ordo-leveldb.md), [its pages](decisions/ordo/ordo-pages.md), [its speed](decisions/ordo/ordo-speed.md), [among 600 voters](decisions/ordo/ordo-flat-profile.md), [rehearsing the pool](decisions/ordo/ordo-rehearsal.md), [less work for a payment](decisions/ordo/ordo-less-work.md), [signatures in batches](decisions/ordo/ordo-batches.md), [what is left of executing](decisions/ordo/ordo-executing.md), [what it does in series](decisions/ordo/ordo-in-series.md), [its intake](decisions/ordo/ordo-intake.md), [its return](decisions/ordo/ordo-return.md), [its structure](decisions/ordo/ordo-structure.md), [the cost of its votes](decisions/ordo/ordo-voting.md), [its units of time](decisions/ordo/ordo-units.md), [as a leaf](decisions/ordo/ordo-trees.md), [on a slow host](decisions/ordo/ordo-behind.md), [its pinned peers](decisions/ordo/ordo-pins.md), [on a slow link](decisions/ordo/ordo-slow-link.md), [its review](decisions/ordo/ordo-review.md), [its clocks](decisions/ordo/ordo-clocks.md), [its prices](decisions/ordo/ordo-prices.md), [under overload](decisions/ordo/ordo-overload.md), [its costliest blocks](decisions/ordo/ordo-costs.md), [checking programs](decisions/ordo/ordo-validity.md), [large ones](decisions/ordo/ordo-large-programs.md), [behind a signer](decisions/ordo/ordo-pairs.md), [generated bugs](decisions/ordo/ordo-mutants.md), [unproven claims](decisions/ordo/ordo-claims.md), [accepted transactions](decisions/ordo/ordo-accepted.md), [a hostile reading](decisions/ordo/ordo-hostile-reading.md), [its records](decisions/ordo/ordo-records.md), [its claims](decisions/ordo/ordo-terms.md) |

An entry is written when the decision is made, and describes that moment. `spec/` says what holds now.

Two labels mark figures that did not come from this repository's code:

- **Model**: a simulation or a calculation of a design.
- **Early experiment**: a short run of trial code on a shared Xeon VM. Expect 20-30% of noise.

The code behind both was discarded, so those figures cannot be reproduced from here. They explain
choices, and are no claim about how Kestrel performs.

## Bugs

Each page says how the bug showed, what caused it, the fix and its cost, and the test. It has the bug's name, as tests and [the known issues](../docs/known-issues.md) give it.

| Folder | Holds |
|---|---|
| [`bugs/open/`](bugs/open/) | Bugs that remain, in whole or in part, with what was tried |
| [`bugs/fixed/`](bugs/fixed/) | The rest. A page moves here with its fix |
