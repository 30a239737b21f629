# Past changes in detail

The changelog as it stood at `4c4be946`. Many of these rules have since been replaced.

## Up to `25bae47e`

### Signing and clocks

- A side with at most a third of the validators makes no blocks from 16 slots after the last finalized one, so that a standby can safely take over a key. From 12 slots on, every member sends a heartbeat each slot.
- Members that are past a node's round, or whose logs are untrusted, do not count for that side. A key that was cut off or frozen for 16 slots, while the others finalized, seals nothing until 20 slots after its last absence. Until a block of that time is final, it seals only if nobody else does (spec S4.1).
- A key that was away for three slots, while a round ended, passes for four slots and two rounds before it votes, or for two rounds if it is needed. A key whose log was lost passes for two rounds. So may a new member, if its change block was slow to become final (spec S4.1).
- A validator that is given justifications and no votes makes no blocks after 16 slots. Nor does a side without a quorum, if it has voted for a change of set (spec S4).
- A restarted key that rejoins a running chain leaves its slots to backups for six slots from its start, or seven if slots last a second or less, and more below half a second (spec S4). One whose log lacks a seal that is on the chain seals nothing for 20 slots (spec S4.1). Neither holds in a pair.
- A key that has had to wait for a standby's lease, and has not sealed since, waits for those 20 slots again after each restart (spec S4.1). So does one whose log was lost, or was imported with a `last_slot` and no `slots`, until its first seal. A seal that the log lacks now counts even if the node loads it from its own disk, as after `history trust` in a stall. Earlier versions read such a log as before.
- A key that has yet to listen, and heard another process's heartbeat just before it joined or left the set, waits up to a slot longer to seal (spec S4).
- A pair that was down or behind for 16 slots, while the others finalized, seals nothing for 20 more, even after a restart (spec G8.3).
- So does a pair whose round leaps by over 16, or by over 2 after it had stood still for 16 slots (spec G8.3).
- If such a pair comes back in the next set, or a stall of 16 slots ends with a change of set, its signer first asks the nodes in which round the last set ended. If none shows that, the key signs nothing for two slots, and seals nothing for 20 more (spec G8.3). A node that comes back during that wait can cost the key one more slot.
- In fail-over, the word of either node is enough to start that wait (spec G8.3).
- A signer ignores the drafts of a node that has leapt past its partner, until the partner has followed or is absent (spec G8.3).
- A key listens for a twin again after its node was frozen or left behind, which takes up to a slot. It also listens in slot 0 of a launch, and for a third of a slot before its first block in a stall.
- A key also listens again after a round that took three slots or more, unless it has just heard a quorum's heartbeats. One with an untrusted log rejoins four slots later, or five if slots last a second or less, and more below half a second (spec S5, S6.2).
- A node that is catching up above a waiting change of set no longer seals at once: after `history skip`, its first block can take 16 slots (spec S4).
- In a stall, the new keys of a set that has yet to take over send a heartbeat each slot, which every node relays to all its peers. Such a key seals half a slot after it began to, at the earliest (spec S6.4).
- A node that begins to follow votes in the middle of a slot keeps its head, and obeys the authors' order from the next slot (spec B8).
- Both sides of a split go on sealing, even if it comes just after a slow launch (spec B1.3, S6.2).
- A node that has lost its chain makes no blocks until it is back where its key had voted.
- Until it is caught up, a node also makes no blocks while it has yet to find the last round's estimate valid, or over a third of the validators are in later rounds (spec S4).
- The mirror is a whole copy of the log, in a new format.
- Votes have two new kinds, the passes, which every node must count. A key that resumes passes for two rounds, so that a restored machine cannot vote twice. A restart of over a third takes those two rounds longer.
- An old data folder beside an intact mirror stays trusted, so such folders no longer stop finality.
- `history skip` refuses a round that is less than 500 above the one that finalized the last block, or one in the logs (spec S12).
- After `history skip`, a key votes only once two thirds have skipped to the same round.
- The blocks and votes that a validator's last vote needs are kept in `data/signing`, and no longer in the chain database. Any number of validators may now lose that database. `db inspect` no longer prints "Votes saved at".
- New: `history skip --round N`, by which operators give up a round that cannot end.
- A running node sits out a step or a drift of its clock for 100 slots. A key whose log was lost authors nothing for 32 slots. A key that is newly seated listens for a twin for half a slot.
- A vote reaches 64 blocks above the last finalized one, and 128 KiB of headers (spec F3). A long stall is therefore finalized in steps.
- A node or signer that runs out of heap, loses a thread, or has not stopped 60 s after it began to, exits, so that its supervisor can restart it.
- A chain database that has lost writes from its middle, or its `CURRENT` file, is refused at the start. Each write now leaves a serial number; older databases need no change.
- `/health` lists all the `conditions` that hold, and is 200 only if each allows it. `kestrel_condition` is 1 for each of them. A seated key that has been exported is `not_voting`, and a count of voters is shown for five slots at most.
- Kestrel changes a seed file only under a lock, which it keeps in a file beside it.
- `kestrel db import` refuses blocks that follow one older than the lock, unless the file leads to the setting `checkpoint`, or it is given `--allow-expired`.
- A transaction whose nonce only an unfinalized block has used gets 4005, and no longer 1010 (spec R3.1).
- `kestrel keys import` refuses a file that others can read.
- A subscription's id is now about 17 characters long, and never comes twice (spec R2).
- `kestrel join` refuses an archive unless it is given `--discard-history`. `validator new-account` and a new identity never replace a file.
- After moving a key in a stall, leave the old node running without it until finality moves.
- A first start that fails, even by a power cut, no longer uses up the launch. A launch counts only until ten minutes after slot 0, and a signer ends it as a node does.
- A pair's node that is alone must show its signer that each new round and set has begun (spec G12). That adds one exchange to each round, and two to a change of set. If it cannot, the alarm says so: choose it.
- A signer raises no alarm while a node is being shown a long chain, for up to 16 slots (spec G11).
- A signer saves the set that it follows, in `*.set` files beside its log and its mirror. So a restart no longer frees a lone node from showing its rounds, and one that has joined since must be chosen. A lone node must show them before a lost log is trusted, too (spec G12).
- A node and its signer have a new message, Steady. With it, a pair's node that was frozen seals at once if its partner worked on (spec G8.2).
- A key whose signer was away for 13 slots, while the others finalized, seals nothing for 20 more (spec G8.2).
- A node that prefers another block to its partner's draft is asked for that block by the signer, which raises no alarm if it is better (spec G11).
- A signer raises no alarm for a restarted node that prefers another chain, until that node has caught up or 16 slots have passed (spec G11).
- A pair no longer waits for a node that has no peers and is over 64 blocks behind. Its partner signs alone until it has peers again (spec G3).
- A signer takes only connections that name the TLS protocol `tessera-signer` (spec G1).
- A signer ignores its keys' votes from other chains. It reads its wall clock when it trusts a log beside a node that has lost its peers (spec G8).
- A pair no longer waits for a node that is far behind, nor an untrusted signer for one that has lost its peers. A node listens for a twin after each new connection to its signer.
- A node holds three heartbeats of a member for a slot, so that a pair's two cannot hide its twin's.
- A key at work answers a twin's heartbeat, so that the twin gives way. A new machine makes no mirror until its log is trusted, so a backup that is restored there is not trusted.
- A key does not seal a slot that began before its process did, or within a second after.
- A node whose transactions or challenge reach no block for 5 slots dials a new address each slot, and hands them over even if it is turned away (spec N5).
- A chain that wrong clocks took into the future comes back from a restart within ten slots. For that, a stalled validator notes its head's slot in `data/signing/high-slot`.

### What a node trusts and holds

- A node whose last finalized block is older than the lock finalizes and signs nothing until it is given the new setting `checkpoint` (spec F12, F13). That includes an empty disk on an old chain, and a whole network after so long an outage.
  `tessera_status` has `expired`. Kestrel has the conditions `expired`, `seeking_checkpoint` and `wrong_checkpoint`.
- A command that signs and sends adds a random tip of under 0.000005 TSR, and fails as soon as a rival for its nonce is final.
- A scenario's report has `streams.NAME.lost`. The floods `tipping-transfers`, `backdated` and `transfers` judge ordinary payments again, and [fail](../bugs/open/transfer-flood.md).
- The lab's default lock is a full network's 403,200 slots. New: `lab up --lock-slots`, and `checkpoint` in its `network.json`.
- A finalized block that is over the limits, or whose header does not pass, is a divergence. The latter's rule is `header`.
- So is a finalized block that does not decode, by the rule `header` or `body`. A peer is no longer dropped for serving one (spec D3.1).
- Kestrel keeps old blocks until only 64 GiB of its disk is free, and at least 20 GiB of them, so that nodes which were away can catch up. The advised disk is now 250 GB. `storage.history_gib` sets a limit. With `kept_bodies` set, it keeps only those, as before.
- `kestrel status` says when a quorum has prevoted a block that the node rejects, which only `history skip` ends.
- A block that is more than 1,024 above the finalized one gets no transactions (spec B7). A node fetches none with transactions that is over 2,048 above it, and drops valid forks that have lost once they hold over 128 such blocks (spec F10).
- `kestrel join` resumes a saved block only if its own checkpoint proves it, works through peers that have joined, and fails if it proves nothing though peers are in later sets.

### Setting up

- The scripts in `bin/` install the tools that are missing, after saying so: see `CONTRIBUTING.md`. Node.js must be 20.19 or later.
- `bin/lab up` no longer installs the packages that only tests use, and allows a small machine more time before the first slot.
- A command asks for a password whenever its input is a terminal, even if its output is captured or redirected.

### Peers

- Kestrel takes blocks and justifications that come more than 20 s late, and asks a slow peer no faster than it answers (spec N14). A block's missing transactions are still dropped if they come that late, and its body is fetched whole.
- Small transactions are passed on before large ones, and one that returns from a block that lost is offered again at once. New: `bin/attack --deep`.
- Strangers can no longer delay a block, a vote or a justification by claiming to have it, nor make an idle node refuse transactions (spec N14).
- `kestrel_throttle_transactions` now halves and doubles, and only the node's own slow work lowers it.
- The conditions `behind`, `must_join` and `wrong_clock` go by the peers that the node dialled and by validators, unless it has none.
- On a chain without elections, `kestrel checkpoint` prints `SET:HASH:never`. `kestrel join` refuses a checkpoint that lacks its third part.
- A report of an offence is kept in `data/evidence/KEY.report` until the chain has dealt with it, and is made again after a restart.

### Clients of RPC

- **`head` and `finalized` in `tessera_status` are null until the node is caught up.** The new `progress` always has both, as they were before.
- **A node accepts a transaction only once a vetted peer has saved it too** (spec R5.3), even if it holds a quorum's keys. With no such peer it answers 1016, unless it holds those keys itself, and not behind a signer. If none confirms within 3 slots and 5 s it answers the new 4006, and the transaction may still be finalized.
  That costs a round trip and a second node's sync for each answer, and twice the room and the writes. A node that is cut off alone accepts nothing. Peers exchange two new messages, Keep and Kept (N15).
  In a scenario, `empty` and `roll_back` may name `"accepted"`.
- A kept transaction that its sender cannot pay for holds its nonce (spec R1.1). The sender's later ones wait until the account is funded, or that one expires or is replaced at a higher priority.
- Blocks count towards a kept transaction's lifetime only while finality is recent (spec R5), so a stall of any length drops none.
- Submitting gets 4001 until the node is caught up, so a node that restarts in a stall accepts nothing until it ends. A node refuses with the new 4005, in place of 1010, while a block that it lacks could make the transaction valid (spec R3.1).
- Sending a kept transaction again is never an error, and `system_accountNextIndex` counts all that is kept (spec R1.1). One that cannot pay, or is behind a gap, is kept until it expires, so for good if it has no era (spec R5). That can double the memory and disk for kept transactions, and a node that keeps so much takes one with no era only if it is next to run (spec R5.1). One of over 512 bytes that is next to run has a reserve of 8 MiB (spec R5.1).
- Kestrel's journal of accepted transactions has checksums, and records what was let go and what each has replaced. It has a copy, `journal.copy`, so that damage to either file costs nothing. Kestrel reads the earlier format, and writes about three times as much.
- `kestrel validator` and `kestrel council` wait through a node's restart, and refuse to sign while the account has a transaction pending, unless given `--after-pending`.
- `system_accountNextIndex` answers 4005 for an account whose kept payment was signed at a block that is off the head's chain, until finality has settled that block (spec R1.1).
- It also answers 4005 for an account whose kept payment has expired at the head, until finality reaches that payment's last block (spec R1.1).
- The lines of `accepted export` also give each transaction's sender, nonce, expiry and priority (spec R5.2). Files without them are still read.
- `kestrel rehearse` also tries the calls that a pool makes. A signer with no key that may sign is `no_keys`, and one whose disk hangs is `stuck`, both with 503.
- With no block named, the query `AccountNonceApi_account_nonce` counts accepted transactions, so polkadot.js's `nonce: -1` is safe.
- `history export` refuses a node with no keys, and the packaged launcher a folder with two releases. `db export` to a pipe reports on the standard error.
- `kestrel validator` and `kestrel council` keep an unfinished payment in `~/.local/state/kestrel/unfinished`, and no longer in the temporary folder. They send nothing if they cannot write there; `XDG_STATE_HOME` moves it.
- A Kestrel validator is `not_signing`, with 503, if its disk hangs in a stall. It is `not_voting` if it finds none of its keys, and its signing log has a seated one that was never exported.
- `kestrel join` gives up after about a minute if its peers do not show the checkpoint. Every tenth try asks each peer alone, which can take minutes if they are slow.
- New: `accepted export` and `accepted import`, in both clients. `kestrel switch` uses them to hand over accepted transactions, also for a node without keys.
- A subscription or watch for which there is no room is refused with 1016. `rpc.subscriptions_per_connection` is now 131,072 by default.
- An accepted transaction is kept until it is final, whatever the pool drops (spec R5). An address that has its share is refused with 1016. A watch no longer ends with `dropped` when the pool is full.
- The format of `data/transactions/journal` has changed. Let a node's accepted transactions become final before you upgrade it.
- Addresses get equal shares of RPC's time, and one address gets at most seven sixteenths of `rpc.subscriptions`. An IPv6 /64 is one address.
- `tessera_justification` answers 4002, not null, for a finalized block whose justification is not kept.
- A scenario's streams no longer resend an accepted transaction, unless they have `resends_because`.

### Fees

- A transaction pays the price at its era's birth, or today's if that is lower, and one with no expiry pays the base price. Its priority is no longer its tip, and a tip of under an eighth of its fee does not count: see `runtime/README.md`.
- Among equal priorities, an author takes in turn the oldest transaction and that of the sender with the fewest pooled. A flood of transfers leaves heavier calls the last 31 of a block's 2,000 places (spec X11).
- A mortal transaction that is born up to seven blocks after the upgrade pays version 1's base fee, so its quote holds. `TransactionPayment.OldFeesUntil` is new.
- `System.ReapedNonce` stays when its account returns, and a transaction that may reap its sender has a limit that is 800,000 higher.
- The price ignores lost slots and old backlogs, and halves with each block that is not busy. `TransactionPayment.Pressure` is signed, and `TransactionPayment.Prices` is new.
- A put of an ordinary key costs about a quarter of what it did. The host charges a write for the trie's nodes that it touches (spec H5).
- New events: `balances.Reserved`, `balances.Unreserved` and `transactionPayment.FeesBurned`. A reward too small to open the author's account is part of `FeesBurned`, and no longer `DustLost`.
- The watch of an expired transaction ends with `invalid`. A first replacement needs only a higher priority, and what it replaced cannot take its place back.
- A steady flood no longer delays the gossip of what outranks it.
- A scenario's stream has `wallet`, `tip_quotes`, `budget`, `signs_again`, `backdates`, `addresses`, `key_bytes` and the op `transfer`. Reports have `streams` and `price`.

### Importing and building

- `lab bench import` now reads through the page cache, as a node does by default. `--direct-reads` gives the old behaviour, and `--page-cache` is still accepted. States kept with `--dir` must be made again.
- It has the option `--half-storage`, and the report fields `pooled_cpu_*`, `unseen_cpu_*` and `behind_wrong_root_*`.
- Kestrel warns when a build runs out of time, or keeps only some of its transactions because the program's `end` failed.

### Applications

- Kestrel serves `state_call`, `chain_getHead`, `state_getStorageAt`, `state_getStorageHash`, `chain_subscribeAllHeads` and `system_chainType`: see `docs/applications.md`.
- The program answers queries for fees, nonces and validity, and has metadata of version 15. Its bytes, and so every genesis hash, have changed.
- Each block ends with an unsigned `timestamp.set`, so that Subsquid dates it. The header carries it, in 16 more bytes. It counts in `body_root`, is last in `chain_getBlock`, and adds one event. No transaction's index changes (spec E6).
- The header of a block that changes the program has the item `0x08`, so that polkadot-api and dedot read the new metadata (spec X2).
- New code must run an empty block before it is enacted, or the upgrade is cancelled. The enacting block costs one more compilation and one more empty block (spec X2.1).

### Kestrel's disk and RPC

- The status page closes each connection after its answer. When all 64 places are taken, it closes the oldest connection of the address that holds most.
- Kestrel forgets blocks after `storage.kept_bodies` (4,800) and answers 4002 for them, and for any hash that it does not know. **Set `storage.archive = true` or a larger `kept_bodies` before upgrading a node whose old blocks you need.**
- New: the condition `must_join` (503), the RPC method `tessera_findTransaction`, `kestrel db measure` and `lab bench rpc`.
- A watch leaves out a block that was retracted while the answer to its submission waited, and so may say `ready` twice running.
- An RPC client that is slow to read its answers is slowed, and no longer dropped.

### Outages

- Kestrel answers a submission only once the transaction is synced to `data/transactions/journal`, and pools it again after a restart.
  A client that waits for each answer before it sends the next is therefore held to about one transaction in three syncs' time.
- Scenarios have the actions `kill-authors` and `slow-disk`, the step keys `aftermath` and `voting_within`, and the group key `cores`.
  A step's window in the report has `turns_p99_s` and `worst_turn_p99_s`.

### Stake and prices

- A slot has six ranks by default, and those that voted in the last slot go first (B8). `chain.ranks = 3` gives the old number.
- Headers may have a draw and a seed (E4), and signatures and deep keys cost more fuel (H1, H5). Make every genesis file, and whatever `lab bench` prepared, again.
- Transfers are signed as before. The calls for staking and upgrades, the layout of user storage, and the events `ExtrinsicSuccess` and `ExtrinsicFailed` have changed: see `runtime/README.md`.
- In `lab genesis`'s report, `validators[].seed` and `key` are the voting key, which holds no money. `account_seed` and `account` are new, and so is `council`: an upgrade needs two of its three. `authority` is its first member.
- `lab genesis` has `--seats`, `--lock-slots` and `--notice-blocks`. `lab up` holds an election every 10 blocks; `--epoch-blocks 0` turns that off. Its `network.json` has `council`, and each node's `peer` address.
- In scenarios, `bond` also registers the key, and `unbond` steps down. A set now changes up to three epochs later, so both steps last until it has; `await = "any"` ends them at once.
  `rotate`, `withdraw`, `await-seat` and the `chain` keys `lock_slots`, `spare_seats` and `notice_blocks` are new. With elections on, a node that is down for five epochs loses its seat until it returns.
- Elections have new rules (`runtime/STAKE.md`), so every genesis must be made again. A set takes over only if a quorum of it answers a roll call in the epoch's last blocks.
  An offender keeps its seat for an epoch longer, and an account that has stepped down cannot register again until its lock ends.
- The epoch's length is now in `Staking.EpochBlocks`, and the period at `:stake` is much shorter. `Staking.Leaving` and `Staking.Ranking` are gone.
- Offenders add no more to another's penalty than they staked, and an incident stays open while one of its offenders has a seat. `Staking.Incidents` has the new field `staked`. A report's limit is 24,000,000, and a member's answer ranks above an offence.
- No offender adds more to another's penalty than it staked, however many others there are. `Staking.Richest` is new.
- A silent member is evicted only when a candidate takes its seat, so an outage never shrinks the set. With no candidates, dead members stay, and count against the quorum.
- `Staking.Queue` holds the 32 greatest stakes that have answered a roll call. Lesser candidates' answers are refused, and those in a full queue cannot step down or change key until the election.
- `kestrel validator`, `kestrel council` and `kestrel rehearse` are new, and so is the RPC method `tessera_rehearse`, which is served only on loopback.
- On a chain with elections, `kestrel checkpoint` prints `SET:HASH:SLOT`, and `kestrel join` refuses it from that slot on, or without it, unless given `--allow-expired`.

### Gossip, in both nodes

- There are three new messages, and an announcement's short ids have a check (N2, N13). Old and new nodes cannot be peers.
- A peer is sent no votes, entries or transactions until it has sent Wants. Programs that listen for votes must send one.
- A Kestrel full node follows votes for 20 slots after a client has submitted a transaction to it.
- Kestrel has the metric `kestrel_throttle_transactions`, and `throttle` in `/status.json`.
- A scenario's stream has `tip`. Reports have `sent_packets_per_s`, and each named window has `throughput_per_s`, `kestrel` and `ordo`.
- `lab sim scale` has `--cores`, and measured costs, so its figures are not comparable with earlier ones.

### Kestrel's test hooks, and its reasons

- Kestrel refuses a `[test]` table, and has no `test_skipClock`. The `test.` settings of scenarios and `lab bench` mean what they did.
- New metrics: `kestrel_vote_causes_total`, `kestrel_dropped_total`, `kestrel_setbacks_total` and `kestrel_log_lines_total`.
  With `KESTREL_LOG=DEBUG`, each vote, dropped thing and setback is logged too.
- `kestrel db import` says which check of B3 a block failed.

### Pairs

- `kestrel signer` holds keys and their log for one or two nodes, and `kestrel identity` prints a node's or a signer's identity.
  The settings `validator.signer`, `validator.signer_identity` and the table `[signer]` are new (docs/pairs.md).
- Ordo takes the same two settings, and has `ordo identity`. Its plants `exit-on-failed-dispatch`, `hang-on-failed-dispatch` and `failed-dispatch-fuel` are new.
- Ordo's entry point is now `ordo/dist/src/main.js`. `bin/ordo` is unchanged in use.
- Kestrel's `tessera_status`, `/status.json` and `/health` have `pair`, which is null without a signer. The conditions `no_signer` (503), `one_client` and `dispute` are new, with alerts, and `alarm` is also true for 16 slots after a disagreement.
- `kestrel signer --choose CLIENT` ends a stall between the two clients, in place of `--lift-bans`. `kestrel status --config signer.toml` reports on the signer.
- A signer notices a hung node even while its keys are out of the set, and closes a connection that has been silent for 3 slots.
- A signer raises the alarm while the bans of an absent node fill its table, or nothing is finalized under them.
- A pair answers a twin's heartbeats, and gives way to one. A node that floods its signer is absent at once. Two nodes of one client are `one_client`, with `pair.sameClient` in the status and the gauge `kestrel_signer_one_client`. That alert now counts all such time in ten minutes.
- The signer's protocol has changed, so upgrade a signer and its nodes together. It now keeps a node's log and mirror: export its history with the old build and import it with the new, or let its keys rejoin.
- `pair` in Kestrel's status has `oneClient`, `drafts`, `dispute`, `barred` and `report`, in place of `lastDispute`. The signer's metric `rejections_total` is now the gauge `in_dispute`.
- `lab up --pairs`, `lab sim --pairs` and `lab mutants` are new. So are the scenario clients `pair`, `kestrel-pair` and `failover`, the actions `supervise`, `choose` and `*-signer`, and `signer` in a record's manifest.

### Kestrel, after a second attack

- One address is served at most 56 MiB of answers a second. A fast join needs two or more peers.
- A start is no launch if the signing mirror shows that one of the node's keys has signed on this chain.
- A node that restarts diverged now listens for peers, and serves them its finalized chain.

### Clocks, in both nodes

- Headers, heartbeats and Status have new fields, and there are two new messages (E4, E8, N2). Old and new nodes cannot be peers.
- Signing logs and mirrors written by earlier versions do not load. Export the history with the old version, delete both, and import it.
- Starting before genesis no longer makes keys trusted. A folder named like the genesis file plus `.launch` does, once (S2).
  `lab genesis` and `kestrel init --launch` create it. Scripts that copy a genesis file to other machines must create it there too.
- `test.clock_offset_file` is new, and so is the scenario action `clock`.
- Conformance scripts need `challenge`, and may have `launch` and `jump`; states have `contested` (C5, C6).
- Kestrel's `tessera_status`, `/status.json` and `/health` have `clock` and `contested`. The conditions `contested` (503) and `wrong_clock` (200) are new.
- Blocks that `lab bench` prepared with an earlier version must be deleted and made again.

### Ordo

- Ordo keeps accepted transactions in `data/accepted/journal` and `journal.copy`, so damage costs only a record that it touches in both. That takes four times a transaction's size, and two syncs side by side. It takes over the older database at its first start, and cannot go back.
- An Ordo that started with one of those files missing, or with records lacking, reads a newer file that is put back later. If an older one is put back instead, payments that were let go since can come back.
- Ordo stamps the records of both files, and a start takes the intact ones of both, so either may also be old. It warns if one is missing. Each record takes 16 bytes more, and an earlier version cannot read them.
- Ordo's `accepted export` and `history export` refuse a pipe, a device or a link, which they used to replace with a file. A damaged `identity.pem` is named.
- The message of Ordo's error 1016 is "Not accepted for now", since a full pool is only one of the reasons that its `data` gives.
- Ordo asks one keeper for about 768 KiB at a time, repeats included, where it was 2 MiB. So a slow keeper, or transactions that nobody keeps, no longer give other clients 4006.
- Ordo saves with each accepted transaction what it replaced, so that no peer can bring that back after a restart or a flood (spec X11). It reads the earlier records, and cannot go back.
- Ordo's first next nonce after a reorg validates that sender's pooled transactions again, and a long stall begins a kept transaction's lifetime anew.
- In a stall Ordo drops valid blocks that have lost, with their states (spec F10). Once 32 have lost, storing a block takes it two more reads and a write for each trie entry, until finality returns.
- Ordo takes an imported block as valid only once its body is on disk, which costs up to one more sync a block.
- Once 64 blocks are off its head's chain, Ordo takes no more bodies that lead to nothing better than the head. A deep fork's bodies are then asked for up to T later (spec F10).
- Ordo charges a peer or client at most a second for one job, so that a freeze of the process does not hold it up afterwards.
- Ordo refuses an RPC request of over 262,144 keys and values, and a WebSocket message of over 4,096 fragments. Reading a request counts toward its address's share of time.
- Ordo's `tessera_justification` answers 4002, and not null, for a finalized block from before it caught up.
- Ordo takes only X25519 from callers, reads TLS in its peers' turns, closes a connection after 64 TLS key updates, and logs at most 100 dropped strangers a minute.
- Ordo keeps two more folders under `data`. `signing/rounds` holds what its votes need (spec S3.2), and belongs with the logs. `accepted` holds its clients' transactions until they are final (R5). Deleting `chain` loses neither.
- Submitting to Ordo gets error 1016 from an address that holds too many transactions that are not final, or that sends over 4 MiB of them a second. A full pool no longer ends a watch.
- `ordo history skip --round N` is new (S12). A start that fails, as on a busy port, no longer uses up a launch.
- Ordo checks a program's types itself, so a new release of Node cannot change a verdict.
- A new network needs a folder named like its genesis file plus `.launch` (S2). Starting before genesis is no longer enough.
- A signing history has `slots`, and its `last_slot` is the slot floor (S11).
- The new setting `test.clock_offset_file` names a file of milliseconds to add to the wall clock, read again every 50 ms.
- The log reports a jump of the wall clock, a clock that differs from most peers', and a contested key (S6).
- RPC refuses a foreign `Origin` or `Host` with HTTP 403 (R4). The new settings `rpc.origins` and `rpc.hosts` are lists that
  allow more, and `"*"` allows all. `tessera_signingHistory` is served only on loopback, without an `Origin`.
- A seed file that its group or others can read is refused at start. Run `chmod 600` on it.
- A watch ends with `"invalid"` only once a rival is finalized, and otherwise with `"dropped"` (R2).
- A replacement needs a tenth more priority, and more each time. One sender may hold a quarter of the pool.
  The errors 1014 and 1016 give, in `data`, the priority that would do (X11).
- `alarm` in `tessera_status` is also true once conflicting finality was seen (D4).

### Kestrel's join, database and alarms

- `kestrel join` needs `--checkpoint SET:HASH`, which the new `kestrel checkpoint` prints, or `--from-genesis`, which is what it did by default. It fails if peers show conflicting finality or a finalized block that it rejects.
- Kestrel refuses a seed, key or password file that its group or other users can read. Write them with mode 600.
- `kestrel db verify` fails if the chain folder is behind the new file `data/highest-finalized`. A script that starts another chain from the same genesis in an old data folder must delete that file too.
- Kestrel's `tessera_status` has `checkpoint`, `unexecuted` and `conflict`. `/health` has `conflict`, which is also a new condition, and `kestrel_conflicting_finality` is a new metric.

### Kestrel's pool and RPC

- Addresses share the time spent reading RPC's sockets too, so pings and tiny chunks delay nobody else.
- Pipelined HTTP requests are answered one at a time, and a refusal by HTTP status ends the connection. A request may hold 131,072 JSON values and names, and a half-answered batch counts its parsed form toward the backlog.
- RPC refuses a foreign `Origin` or `Host` with HTTP 403, and the status port a foreign `Host` (R4). A client or a Prometheus
  that calls the node by name needs that name in `rpc.hosts`; a web page needs `rpc.origins`.
  `tessera_signingHistory` and `test_skipClock` are served only on loopback, without an `Origin`.
- RPC's limits are [settings](../../docs/configuration.md). An address other than localhost may hold 128 connections, and no
  answer may pass 16 MiB of JSON.
- A watch ends with `"invalid"` only once a rival is finalized, and otherwise with `"dropped"` (R2). The lab records the
  outcome `"invalid"`, and no longer sends such a transaction again.
- The n-th replacement needs n tenths more priority. The errors 1014 and 1016 say, in `data`, what would do (X11).
- New metrics: `kestrel_pool_refusals_total` and `kestrel_rpc_refusals_total`. A new condition, `local_fault`, gives 503 at `/health`.

### Scenarios and the history checker

- `bin/audit` is gone. Its checks are in `bin/test`, the history checker and `lab/scenarios/wallets.toml`.
- The checker has eight more checks, numbered 21 to 28, and [the record](../../docs/history-format.md) has new optional lines. A record
  now fails if no vote was heard, if a node gave no status, or if a node with no fault on it answered with an error that the spec does not list.
- `same-execution` says "no evidence" unless both clients executed the record's blocks afresh. The checker has them do so if a bug
  was planted, or if the scenario asks for that evidence.
- A stream has `noise.rival`, and reads have `explores`. A `lag` condition also counts a node that is catching up.

### Kestrel's peers

- A peer pays for the network thread's time from its first byte, and a subnet of strangers gets a fifth of it at most. Strangers and vetted peers have separate workers, and 64 MiB of buffers each.
- The line "Dropping" a peer comes at most once in 10 s after the first 100. The plain log prints control characters as `?`.
- TLS takes only the groups X25519 and P-256, and a run of key updates ends the connection (spec N1).
- A peer that floods is read more slowly, and is no longer dropped with "it floods". Beyond its allowance, GetWitness waits and is not refused.
- A private or loopback address is dialled only if it is a boot node, or a peer at such an address named it (N5).

### Attacks

- New: `tiny-frames`, `key-updates`, `costly-hellos`, `buffer-squat`, `pipelined-posts`, `nested-id` and `tiny-chunks`, which come in below whole messages.
- `bin/attack` is new. It attacks both clients on local networks; see [the guide](../../docs/attacks.md).
- `npm run fuel-prices` in `checks/` is gone: use `bin/attack costly-blocks deep-trie costly-programs`.
- The history checker has two more checks, `no-honest-key-slashed` and `honest-draws`. A `block` line may have `more_events`.

### Kestrel's health

- There are four more conditions: `cut_off`, `behind` and `not_voting`, which give 503 at `/health`, and `no_margin`. `/health` and `tessera_status` have `advice` and `participation`.
- `kestrel status` exits with 3 unless the node is healthy.
- New metrics: `kestrel_last_round_voters`, `kestrel_spare_voters` and `kestrel_missed_votes`.

## From `25bae47e` to `4c4be946`

### Speed

- [The fast preset](../../docs/fast.md) has slots of 400 ms. A genesis may state T, a backup's window and how long a voter counts as heard. One without them keeps its hash and meaning, and `25bae47e` cannot read one with them.
- Kestrel checks signatures in batches, takes submissions in groups, and repeats less of a block's execution. `-Dkestrel.lanes=false` leaves all signatures to the libraries.
- Kestrel writes most rows of state as patches, and finality waits for fewer syncs. Up to a quarter of its files of rows may be dead, where it was a fifth.
- Ordo stores its trie in pages, checks signatures on other threads, and writes all its keys' mirrors at once. The files `*-running-*` are part of its mirror, so never delete them alone.
- A full node that serves no wallet or validator takes only blocks and justifications. A validator behind default full nodes votes.
- One late slot no longer shrinks blocks, and in a short queue the newest transactions give way. An author logs why its block ended.
- Both clients catch up on a slow link.

### Payments, in both clients

- An ECDSA account can spend, once its chain has taken today's program.
- A node keeps one record for each sender and nonce, and only finality closes it. A watched payment that runs says so, though it was replaced.
- `tessera_nonceFate` says what used a nonce, and [the guide](../../docs/applications.md#paying-exactly-once) has a tested recipe for paying once. At its first start Kestrel indexes its kept blocks for this, and meanwhile answers 4005.
- Accepted payments whose nonces lie with several nodes fill the next blocks after a restart.
- A node whose data folder is old or lost gets back what it had accepted from [its keepers](../../spec/interfaces/copies.md), and answers 4005 until it has. `rpc.keepers` can name them.
- The next nonce is 4005 while a kept payment has expired or lost its era at the head, until finality decides.
- Stock libraries can quote and pay through an Ordo.
- The program has the entry `Tessera_identify`, which a chain need not upgrade to. It refuses an upgrade with `NotNewer` or `NoMetadata`, and so do the council's commands.

### Signing, in both clients

- The chain says which process holds a key. A key votes once its process's claim is final, and an earlier process then stops by itself.
- A standby on an empty machine votes within about 5 slots, and may make blocks 16 later, where it was 32. A machine that comes back beside it gives way, and takes the key back with no restart. Of two copies that hear each other, one goes on.
- A lost log is safe while the chain's time goes back by at most 10 slots, where it was 12.
- Claims cost a restarted key about a slot before it votes, and six more before it makes blocks. After a quick restart of all, blocks resume seven slots after the head. A side with at most a third of the validators makes blocks for 6 slots, not 16.
- A pair's nodes make and read claims through their signer. After a restart or a lost connection, a node drafts six slots after its claim is final, unless its partner held the key all along.
- A log that is older than its key's last admission loses its trust when the node sees that block.
- History files may have `term` and `claims`, and `history trust` also opens `data/chain`. Conformance scripts have those two fields, and `admitted`.
- A lying node can no longer lock its key out through a new signer, and a pair raises no alarm for a node that is only late.

### Operating

- Both clients can [pin peers](../../docs/sentries.md), and so hide a validator. Every node keeps room for validators that call it.
- [`kestrel peers`](../../docs/operating.md#peers) lists, adds and drops peers, and says why a dial failed. A name's other addresses are tried, and a shared identity is reported.
- [A public Kestrel](../../docs/public-rpc.md) can take clients' addresses from a proxy, and limit their calls. Quiet WebSockets are pinged.
- [An archive](../../docs/archives.md) finds any transaction, and fetches the blocks below where it joined. It indexes its old blocks after its first start. `kestrel snapshot` and `join --snapshot` are new.
- [A light client](../../docs/light-client.md) proves balances and payments, as a library and as `kestrel light`.
- Kestrel serves `payment_queryInfo`, `payment_queryFeeDetails`, `chain_getRuntimeVersion`, `state_getKeys`, `state_queryStorage` and `system_syncState`.
- The page, the metrics and the alerts show missed duties, stake, peers and RPC load. JSON logs of blocks have fields.
- [`bin/package --deb`](../../docs/installing.md) makes a Debian package, with hardened units for the node and the signer. A password may come from a service manager.
- Kestrel has the conditions `taken_over` and `handover_stalled` (503) and `disk_low` (200), with alerts, and the gauge `kestrel_disk_free_bytes`. Its counts of votes and blocks include what its signer signs.
- A damaged database can no longer make either client forget a divergence, and a power cut between two of RocksDB's logs no longer has a sound one refused.
- A request with a repeated JSON field gets -32700.
- A node lists its features at the end of its name in Hello, and sends a new message only to a peer that has listed it.
- A block of `eb5758e0` that upgrades the program is valid again, without the upgrade mark.
- Ordo's `data/signing` stays near 30 MB.

### The lab and the tests

- `bin/test` runs all tests side by side, and also takes a module, a class or a file. It needs `taskset`. A Node test of an open bug counts as skipped.
- Scenarios can run nodes of another commit: `chain.commit`, `groups.NAME.commit`, the action `swap` and the figure `chain.longest_pause_slots`. A `transaction` line has the new outcome `usurped`.
- `lab sim` has the fault `failovers`, and its `--only` and `--without` work with `--pairs`.
- Scenarios have the unit `U`, `run.slots_as_units`, `chain.preset`, `gossip_millis`, `width_millis` and `heard_millis`. Reports have each window's cores by client and by node. Every fifth simulated run has the fast preset.
- `bin/compare-signatures` and `bin/steady-rate` are new, as are `--commit`, `--program-of` and `--transactions` for `lab bench import`.
- `lab bench import` works again, and `--deep-keys` is 128 by default. `lab sample` and `lab bench rpc --warm-up-seconds` are new.

## The changes of 0.3.0 in full

#### New

- [Programs of version 2](../../docs/upgrading.md#large-programs) have up to 4 MiB, functions of 256 KiB, sign extension and bulk memory. The council uploads one in chunks. `bin/build-rust` takes ordinary output, and makes floats trap. `kestrel rehearse` gives the time for each unit of fuel. `lab bench compile` times the worst programs.
- In a large network, validators with time to spare carry votes and transactions for the others, [along trees](../../spec/network/trees.md) that form by themselves. A root needs [about 100 Mbit/s](../../docs/results/scale.md). `network.trees = false` keeps a node out of them. Kestrel has the metrics `kestrel_tree_*`.
- Before Kestrel holds a block against its voters, [an interpreter runs it too](../../docs/divergence.md#when-kestrels-own-engines-differ). If the two differ, the node stops and raises the alarm. `kestrel conform --interpreter` and `lab diff --stack-programs` compare them.
- Version 6 of the program has [references, batches of 256 that report each item, sponsors and multisig](../../docs/calls.md), the total issuance, dry runs, and an event that names each block's author. Kestrel serves `system_dryRun`.
- A coming author [says whether it is able](../../spec/protocol/blocks.md#b81-words), so a slow or dead one costs no slot. This works on running chains, beside nodes of 0.2.0. Split prevotes wait a tenth of U.
- Nodes [ping their peers](../../spec/policy/gossip.md#near-peers-n16), and ask a near one for a block or a transaction that a far one has announced first.
- Kestrel serves [receipts and feeds](../../spec/interfaces/receipts.md): `tessera_submitAndWait`, `tessera_receipt`, `tessera_receiptByNonce` and `tessera_events`. `tessera_nonceFate` gives the `outcome`.
- `PaymentClient`, and [a guide](../../docs/payments.md) that builds a till and a back office with it. A scenario's stream can have `wallet = "till"`.
- `tessera_waitingTransactions` lists what waits behind a nonce gap, and `kestrel_waiting_transactions` counts it.
- A transaction is found by its hash or its nonce for as long as its body is kept. Stored format 7 lists the spans of those indexes.
- A block's events are kept as long as its body, in the folder `events` of the database. An upgraded node has them from its oldest state on, and answers 4002 for earlier blocks.
- Kestrel goes on voting while its database stalls, which shows in `kestrel_database_stall_seconds_total`.
- Under load Kestrel fills its next block all through the slot before, so a block's transactions are no longer in order of rank ([figures](../../docs/results/member.md)).
- Stored format 6 has the folder `events`, and saved rounds that write each vote once in a file. Earlier folders open unchanged.
- With AVX2 and no AVX-512, Kestrel checks signatures twice as fast, and a validator takes [a sixth less CPU](../../docs/results/member.md).
- Kestrel warns before it first forgets a block, and on a small disk leaves half of the room free.
- One Kestrel on 16 cores finalizes [about 39,000 payments a second](../../docs/results/rate.md). A busy one gathers submissions before it saves and copies them, so an answer may come some tens of milliseconds later.
- `lab bench member` times one real validator among 599 emulated ones, and `lab bench rate` finds the highest rate of one Kestrel ([benchmarks](../../docs/benchmarks.md)).
- The history checker shares a large record among threads. `lab run` keeps the record of a run that did not pass when its folder is used again.
- A scenario's stream can have `gives_up = true`, and reports give `accepted_latency_s`, `refusal_s`, `refused_share` and `goodput_per_s` ([scenarios](../../docs/scenarios.md#refusals)).
- A node [asks its peers by account](../../spec/interfaces/copies.md#r58-asking-by-account) before it gives out a nonce, so one that replaces a lost machine gives out none that they keep.
- An overloaded network goes on finalizing. Both clients [refuse the excess](../../docs/applications.md#a-busy-network), and authors keep blocks near what the quorum is finalizing. A loaded Kestrel shrinks its blocks to a quarter at most, where it went to a sixteenth. The history checker has a new check, `busy-refusals`. `kestrel_backlog_transactions` shows that queue.
- [Launching a network](../../docs/launching.md) from its founders' own keys: `kestrel genesis entry`, `build`, `show` and `launch`. `keys generate` needs no genesis.
- [Keys come and go one at a time](../../docs/keys.md#moving-one-key), on a node or a signer that is running: `kestrel keys remove`, `keys import --history` and `history export --key`. `keys generate` and `keys import` take effect at once. Such a process opens one more port, on loopback.
- A folder's keys share one salt, so 100 open as fast as one. [One command](../../docs/keys.md#keys) converts older files.
- [An archive of Ordo](../../docs/installing.md), and the program in Kestrel's. `kestrel --version` adds the commit.
- Metrics for each key, its rewards among them; [names for keys](../../docs/operating.md#watching-it); and `kestrel log-level`. Alerts name their key and [what to do](../../docs/alerts.md), tell of a scheduled program, and suit the preset's slot.
- A genesis may name its chain and its token, which both clients give to wallets.
- Commands take an account as an SS58 address too, and show that beside the hex. `kestrel light payment` shows only addresses.
- `kestrel init` refuses a genesis that cannot work, until slot 0.
- The conditions `waiting_for_launch`, `not_launched`, `no_keys` and `lost_seat`; and `kestrel status --safe-to-stop` and `--json`. [They count the node's own keys](../../docs/operating.md#watching-it).
- Ordo checks a large set's votes in under half the time, for 64 kB a member, and its peers' sockets have a thread of their own. `lab bench member` reports how long a vote or a block takes to pass through the node.
- An Ordo author that is late or slow seals on time, with fewer transactions. A returning Ordo votes sooner. Ordo stops if its sockets' or votes' thread hangs.
- Ordo executes blocks, validates and prunes on threads of their own, and stops if one hangs. A validator runs its pool ahead, which halves its time to a prevote. Give it three cores and 1.5 GB at 4,000 payments a second.

#### Fixed

- A Kestrel that had lost its chain could vote without saving its rounds, while it stored the way back to its last final block.
- `kestrel validator submit` tells a payment's outcome after its block's state is pruned, and names the errors of a program that it does not know.
- A key that has just started seals nothing until it votes. That closes the last second seal at a large change of set, and two halts there. After a long outage of over a third of the keys, finality can take a slot or two longer to return.
- An Ordo that froze could undo what another had written to a shared mirror. It is safe once all that share the mirror are upgraded.
- A paused terminal stopped Ordo, and a log that nobody read filled its memory. It now drops lines, and says how many.
- Ordo gives back any number as the id that it was sent, and refuses a request that is not UTF-8.
- A log that nobody read stopped a Kestrel. Lines are now dropped instead, and counted in `kestrel_log_lines_dropped_total`.
- A Kestrel that runs out of direct memory exits, and one on a single core uses G1 too.
- A snapshot or a genesis file was not synced, so a power cut could leave it short.
- An Ordo that began to let old states go while it caught up hardly finished, and its disk grew meanwhile.
- A Kestrel that froze could undo what another had written to a shared mirror. Each process now writes its own file there, which 0.2.0 reads too.
- A second Kestrel, or `db verify`, could change a byte in the log of a running node's database.
- Kestrel gives back a request's id as it was written, such as `1e400`.
- A replaced machine could seal its standby's slots after one failover, if members that had finalized the standby's claim restarted in that round. That ends once the members around it are upgraded.
