# Prometheus rules for a Kestrel node. docs/operating.md says what to do about a stall, a divergence
# and a failed signing log. Scrape the node as the job "kestrel".
groups:
  - name: kestrel
    rules:
      - alert: KestrelDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: KestrelDiverged
        expr: kestrel_condition{condition="diverged"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} rejected a finalized block, and has stopped."
      - alert: KestrelConflictingFinality
        expr: kestrel_conflicting_finality == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds proof that validators finalized two chains."
      - alert: KestrelDisagrees
        expr: kestrel_condition{condition="alarm"} == 1
        labels: { severity: critical }
        annotations:
          summary: "Over a third of validators vote for a block that {{ $labels.instance }} rejects."
      - alert: KestrelPairDisagrees
        expr: kestrel_condition{condition="dispute"} == 1 or kestrel_signer_in_dispute == 1
        labels: { severity: critical }
        annotations:
          summary: "The two clients of a pair disagree. The /health of {{ $labels.instance }} says on what."
      - alert: KestrelPairOnOneClient
        # A share of the time, so that a node which keeps coming and going counts too.
        expr: avg_over_time(kestrel_condition{condition="one_client"}[10m]) > 0.1 or avg_over_time(kestrel_signer_one_client[10m]) > 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The pair of {{ $labels.instance }} has run on one client, unchecked, for over a minute of the last ten."
      - alert: KestrelSignerUntrusted
        expr: kestrel_signer_untrusted_keys > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The signer {{ $labels.instance }} does not trust a key's log, so that key is silent."
      - alert: KestrelSignerHasNoKeys
        expr: kestrel_signer_keys == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The signer {{ $labels.instance }} has no key that may sign."
      - alert: KestrelSignerMissesKeys
        expr: kestrel_signer_missing_keys > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The signer {{ $labels.instance }} has not found a seated key that it has a log for."
      - alert: KestrelNoSigner
        expr: kestrel_condition{condition="no_signer"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach its signer."
      - alert: KestrelKeyInUseElsewhere
        expr: kestrel_contested_keys > 0
        labels: { severity: critical }
        annotations:
          summary: "Another process signs with a key of {{ $labels.instance }}."
      - alert: KestrelWrongClock
        expr: abs(kestrel_clock_offset_millis) > 2000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from most of its peers'."
      - alert: KestrelDiskLow
        expr: kestrel_condition{condition="disk_low"} == 1
        labels: { severity: critical }
        annotations:
          summary: "A disk of {{ $labels.instance }} is almost full."
      - alert: KestrelLocalFault
        expr: kestrel_condition{condition="local_fault"} == 1
        labels: { severity: critical }
        annotations:
          summary: "A read on {{ $labels.instance }} met a fault of its disk or memory."
      - alert: KestrelNotSigning
        expr: kestrel_condition{condition="not_signing"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not write its signing log."
      - alert: KestrelUnwell
        expr: kestrel_condition{condition=~"expired|wrong_checkpoint|must_join|recalling|unreadable_block|cut_off|behind|not_voting|taken_over|handover_stalled|not_launched|no_keys"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.condition }}. Its /health says what to do."
      - alert: KestrelLostSeat
        expr: kestrel_key_standing{state="lost_seat"} == 1
        labels: { severity: critical }
        annotations:
          summary: "The key {{ $labels.key }} of {{ $labels.instance }} has lost its seat. `kestrel validator status` says why."
      - alert: KestrelNoMargin
        expr: kestrel_condition{condition="no_margin"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Finality would stop without one more validator, or without {{ $labels.instance }}."
      - alert: KestrelFinalityStalled
        expr: kestrel_finality_lag_slots > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has finalized nothing for {{ $value }} slots."
      - alert: KestrelKeySilent
        expr: kestrel_key_standing{state="silent"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The elected key {{ $labels.key }} on {{ $labels.instance }} is not voting."
      - alert: KestrelFewValidatorPeers
        expr: kestrel_member_peers < 3 and on(instance) kestrel_keys{state="voting"} > 0 and on(instance) kestrel_validators > 3 and on(instance) kestrel_pinned_peers == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches only {{ $value }} other validators."
      - alert: KestrelPinnedPeerAbsent
        expr: kestrel_absent_pinned_peers > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} of its pinned peers. `kestrel peers` says why."
      - alert: KestrelSharedIdentity
        expr: kestrel_shared_identity == 1
        labels: { severity: warning }
        annotations:
          summary: "Another node has the identity of {{ $labels.instance }}. Delete `identity` in the copied data folder."
      - alert: KestrelMissesBlocks
        expr: delta(kestrel_missed_blocks[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has missed a turn to make a block in the last hour."
      - alert: KestrelMissesVotes
        expr: delta(kestrel_missed_votes[10m]) > 0.1 * delta(kestrel_finalized_number[10m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} misses a vote for every ten blocks, or more."
      - alert: KestrelSlashed
        expr: delta(kestrel_slashed_tsr[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The stake behind a key of {{ $labels.instance }} has been slashed."
      - alert: KestrelRefusesClients
        expr: rate(kestrel_rpc_refusals_total{reason="connections"}[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps turning RPC connections away."
      - alert: KestrelSlowImport
        expr: histogram_quantile(0.99, rate(kestrel_import_seconds_bucket[10m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} takes over a second to import some blocks."
