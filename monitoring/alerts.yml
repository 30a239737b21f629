# Prometheus rules for a Kestrel node. Each alert's runbook is a part of the documents that came
# with it. Scrape the node as the job "kestrel".
groups:
  - name: kestrel
    rules:
      - alert: KestrelDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: "docs/alerts.md#kestreldown"
      - alert: KestrelDiverged
        expr: kestrel_condition{condition="diverged"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} rejected a finalized block, and has stopped."
          runbook: "docs/alerts.md#kestreldiverged"
      - alert: KestrelConflictingFinality
        expr: kestrel_conflicting_finality == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds proof that validators finalized two chains."
          runbook: "docs/alerts.md#kestrelconflictingfinality"
      - alert: KestrelDisagrees
        expr: kestrel_condition{condition="alarm"} == 1
        labels: { severity: critical }
        annotations:
          summary: "Over a third of validators vote for a block that {{ $labels.instance }} rejects."
          runbook: "docs/alerts.md#kestreldisagrees"
      - alert: KestrelPairDisagrees
        expr: kestrel_condition{condition="dispute"} == 1 or kestrel_signer_in_dispute == 1
        labels: { severity: critical }
        annotations:
          summary: "The two clients of a pair disagree. The /health of {{ $labels.instance }} says on what."
          runbook: "docs/alerts.md#kestrelpairdisagrees"
      - alert: KestrelPairOnOneClient
        # A share of the time, so that a node which keeps coming and going counts too.
        expr: avg_over_time(kestrel_condition{condition="one_client"}[10m]) > 0.1 or avg_over_time(kestrel_signer_one_client[10m]) > 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The pair of {{ $labels.instance }} has run on one client, unchecked, for over a minute of the last ten."
          runbook: "docs/alerts.md#kestrelpairononeclient"
      - alert: KestrelSignerUntrusted
        expr: kestrel_signer_untrusted_keys > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The signer {{ $labels.instance }} does not trust a key's log, so that key is silent."
          runbook: "docs/alerts.md#kestrelsigneruntrusted"
      - alert: KestrelSignerHasNoKeys
        expr: kestrel_signer_keys == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The signer {{ $labels.instance }} has no key that may sign."
          runbook: "docs/alerts.md#kestrelsignerhasnokeys"
      - alert: KestrelSignerMissesKeys
        expr: kestrel_signer_missing_keys > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The signer {{ $labels.instance }} has not found a seated key that it has a log for."
          runbook: "docs/alerts.md#kestrelsignermisseskeys"
      - alert: KestrelNoSigner
        expr: kestrel_condition{condition="no_signer"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach its signer."
          runbook: "docs/alerts.md#kestrelnosigner"
      - alert: KestrelKeyInUseElsewhere
        expr: kestrel_contested_keys > 0
        labels: { severity: critical }
        annotations:
          summary: "Another process signs with a key of {{ $labels.instance }}."
          runbook: "docs/alerts.md#kestrelkeyinuseelsewhere"
      - alert: KestrelWrongClock
        # A short slot tolerates less: 300 ms on the fast preset.
        expr: abs(kestrel_clock_offset_millis) > clamp(0.6 * kestrel_slot_millis, 300, 2000)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from most of its peers'."
          runbook: "docs/alerts.md#kestrelwrongclock"
      - alert: KestrelDiskLow
        expr: kestrel_condition{condition="disk_low"} == 1
        labels: { severity: critical }
        annotations:
          summary: "A disk of {{ $labels.instance }} is almost full."
          runbook: "docs/alerts.md#kestreldisklow"
      - alert: KestrelLocalFault
        expr: kestrel_condition{condition="local_fault"} == 1
        labels: { severity: critical }
        annotations:
          summary: "A read on {{ $labels.instance }} met a fault of its disk or memory."
          runbook: "docs/alerts.md#kestrellocalfault"
      - alert: KestrelNotSigning
        expr: kestrel_condition{condition="not_signing"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not write its signing log."
          runbook: "docs/alerts.md#kestrelnotsigning"
      - alert: KestrelUnwell
        expr: kestrel_condition{condition=~"expired|wrong_checkpoint|must_join|recalling|unreadable_block|cut_off|behind|not_voting|taken_over|handover_stalled|not_launched|no_keys"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.condition }}. Its /health says what to do."
          runbook: "docs/alerts.md#kestrelunwell"
      - alert: KestrelLostSeat
        expr: kestrel_key_standing{state="lost_seat"} == 1
        labels: { severity: critical }
        annotations:
          summary: "The key {{ or $labels.name $labels.key }} of {{ $labels.instance }} has lost its seat. `kestrel validator status` says why."
          runbook: "docs/alerts.md#kestrellostseat"
      - alert: KestrelProgramScheduled
        expr: kestrel_program_scheduled == 1
        labels: { severity: info }
        annotations:
          summary: "A new program is scheduled. Run `kestrel rehearse` on {{ $labels.instance }} before it is enacted."
          runbook: "docs/alerts.md#kestrelprogramscheduled"
      - alert: KestrelNoMargin
        expr: kestrel_condition{condition="no_margin"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Finality would stop without one more validator, or without {{ $labels.instance }}."
          runbook: "docs/alerts.md#kestrelnomargin"
      - alert: KestrelFinalityStalled
        expr: kestrel_finality_lag_slots > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has finalized nothing for {{ $value }} slots."
          runbook: "docs/alerts.md#kestrelfinalitystalled"
      - alert: KestrelKeySilent
        expr: kestrel_key_standing{state="silent"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The elected key {{ or $labels.name $labels.key }} on {{ $labels.instance }} is not voting."
          runbook: "docs/alerts.md#kestrelkeysilent"
      - alert: KestrelFewValidatorPeers
        expr: kestrel_member_peers < 3 and on(instance) kestrel_keys{state="voting"} > 0 and on(instance) kestrel_validators > 3 and on(instance) kestrel_pinned_peers == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches only {{ $value }} other validators."
          runbook: "docs/alerts.md#kestrelfewvalidatorpeers"
      - alert: KestrelPinnedPeerAbsent
        expr: kestrel_absent_pinned_peers > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} of its pinned peers. `kestrel peers` says why."
          runbook: "docs/alerts.md#kestrelpinnedpeerabsent"
      - alert: KestrelSharedIdentity
        expr: kestrel_shared_identity == 1
        labels: { severity: warning }
        annotations:
          summary: "Another node has the identity of {{ $labels.instance }}. Delete `identity` in the copied data folder."
          runbook: "docs/alerts.md#kestrelsharedidentity"
      - alert: KestrelMissesBlocks
        # A share, and an hour in which to make up for a planned restart or the move of a key.
        expr: increase(kestrel_key_missed_blocks_total[6h]) > 1.5 + 0.05 * increase(kestrel_key_authored_blocks_total[6h])
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The key {{ or $labels.name $labels.key }} of {{ $labels.instance }} has missed over one turn in twenty."
          runbook: "docs/alerts.md#kestrelmissesblocks"
      - alert: KestrelMissesVotes
        # It must outlast its window, which one restart cannot.
        expr: increase(kestrel_key_missed_votes_total[10m]) > on(instance) group_left 0.1 * delta(kestrel_finalized_number[10m])
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The key {{ or $labels.name $labels.key }} of {{ $labels.instance }} misses a vote for every ten blocks, or more."
          runbook: "docs/alerts.md#kestrelmissesvotes"
      - alert: KestrelSlashed
        expr: delta(kestrel_key_slashed_tsr[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The stake behind the key {{ or $labels.name $labels.key }} of {{ $labels.instance }} has been slashed."
          runbook: "docs/alerts.md#kestrelslashed"
      - alert: KestrelRefusesClients
        expr: rate(kestrel_rpc_refusals_total{reason="connections"}[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps turning RPC connections away."
          runbook: "docs/alerts.md#kestrelrefusesclients"
      - alert: KestrelSlowImport
        expr: histogram_quantile(0.99, rate(kestrel_import_seconds_bucket[10m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} takes over a second to import some blocks."
          runbook: "docs/alerts.md#kestrelslowimport"
