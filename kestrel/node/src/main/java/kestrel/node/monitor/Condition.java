package kestrel.node.monitor;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What can be true of a node, worst first, with its cause and what to do. */
public enum Condition {
  DIVERGED(
      false,
      "A quorum finalized a block that this node rejects. Run kestrel explain on the report in its evidence folder."),
  LOCAL_FAULT(
      false,
      "A read met a fault of this node's disk or memory. See the log, then run kestrel db verify."),
  NOT_SIGNING(
      false,
      "A write to the signing log failed, or a disk hangs. Repair the disk. After a failed write, restart the node."),
  NO_SIGNER(false, "The signer cannot be reached, so nothing is signed. The log says why."),
  CONTESTED(
      false,
      "Another process signs with one of this node's keys. Stop the one that you do not want. If this node is left, it takes the key by itself."),
  TAKEN_OVER(
      false,
      "Another process has claimed one of this node's keys, so this one has stopped signing with it. Stop the one that you do not want. If this node is left, it takes the key back by itself while finality goes on. If finality has stopped for want of the key, bring the other process back. If that has restarted without ever signing, stop it for good, and see kestrel history trust in docs/keys.md."),
  HANDOVER_STALLED(
      false,
      "Finality stopped while another process was claiming one of this node's keys. Keep both running and connected, and it gives the key back within 16 slots. If it has restarted or is gone, and never signed, keep it stopped, stop this node and run kestrel history trust. See docs/keys.md."),
  DISPUTE(
      true,
      "This node and its partner disagree, so one client has a bug. If finality has stopped, choose one with kestrel signer --choose."),
  EXPIRED(
      false,
      "This node's last finalized block is older than the lock, so its validators could forge a chain. Check the clock. Then set checkpoint to what kestrel checkpoint prints on a node that you trust, and restart. See docs/recovery.md."),
  WRONG_CHECKPOINT(
      false,
      "The checkpoint is not on this node's chain, or is older than the sets that it keeps. Compare it with a fresh one from another node that you trust."),
  SEEKING_CHECKPOINT(
      false,
      "This node is fetching the headers below its checkpoint. If this lasts, no peer has them all: add an archive node to network.boot_nodes, or stop it and run kestrel join."),
  MUST_JOIN(
      false,
      "Its peers have pruned the blocks that this node needs. Add an archive node to network.boot_nodes. Or, unless this node is itself an archive, stop it and run kestrel join."),
  UNREADABLE_BLOCK(
      false,
      "A quorum finalized a block that no peer gives in a form which this node can read. Check its peers and its bandwidth. If they are sound, the clients may disagree on what decodes: treat it as a divergence."),
  NOT_LAUNCHED(
      false,
      "Slot 0 is still ahead, and a key of the first set has an untrusted log, so it will not vote. If this network is new, stop the node, run kestrel genesis launch on its genesis file, and start it again."),
  CATCHING_UP(
      false,
      "No block made since this node started is final yet. Before a launch, that is as it should be. Otherwise, if it lasts, check its peers and its clock. If finality has stopped, see When finality stops in docs/recovery.md: untrusted logs need kestrel history trust, exported keys need kestrel history import, and a round that cannot end needs kestrel history skip."),
  CONFLICT(
      true,
      "A quorum finalized a block that is not on this node's chain. Keep the proof, and tell other operators."),
  FORKED(
      false,
      "Validators that are seated, or whose stake is locked, have finalized another chain. Rely on no answer until you know which chain the network keeps. See docs/recovery.md."),
  ALARM(
      true,
      "Others accept a block that this node rejects, or its own two engines differed on one. One client has a bug: see the log and kestrel status."),
  WRONG_CLOCK(
      true,
      "This node's clock has jumped, or differs from most of its peers'. Check the machine's time service."),
  CUT_OFF(
      false,
      "This node has no peers. Check its network, its firewall, network.boot_nodes, and that its genesis is theirs."),
  BEHIND(
      false,
      "Most peers have finalized blocks that this node has not. Check its disk, cores and bandwidth."),
  STALLED(
      true,
      "The network has stopped finalizing. Do not restart: kestrel status lists the validators that are missing. If they run, and it lasts, see When finality stops in docs/recovery.md: untrusted logs need kestrel history trust, and a round that cannot end needs kestrel history skip."),
  NOT_VOTING(
      false,
      "Blocks are finalized without a vote from one of this node's keys. Check its signer, its disk, that the key is there and has not been exported, and that some of its peers follow votes."),
  RECALLING(
      false,
      "This node gives no nonce and takes no transaction until its keepers have given back what it had accepted. The log names them, and says what to do if one is gone for good."),
  DISK_LOW(
      true,
      "A disk that this node writes to is almost full, and the node stops when a write fails. Free some space, or lower storage.history_gib."),
  NO_KEYS(
      true,
      "The settings name a place for keys, and no key is there. Check validator.keys and validator.seed_file. For a full node, remove them."),
  LOST_SEAT(
      true,
      "One of this node's keys has lost its seat, and earns nothing. kestrel validator status KEY says why, and what to do."),
  WAITING_FOR_LAUNCH(
      true,
      "The network has no final block yet. kestrel status gives the time left, and the validators that this node has heard."),
  ONE_CLIENT(
      true,
      "One client signs unchecked: a node of this pair is absent, or both run the same client. Bring the other client back, or find why it is slow."),
  NO_MARGIN(
      true,
      "Validators are missing, and finality would stop without one more, or without this node. Put off any restart, and tell the operators of those that are down."),
  HEALTHY(true, "Caught up, and finality is advancing.");

  /** Finality has stalled when F is this many U (B1.0) old. */
  public static final int STALL_UNITS = 5;

  private final boolean ready;
  private final String advice;

  Condition(boolean ready, String advice) {
    this.ready = ready;
    this.advice = advice;
  }

  /** A stall is the network's trouble, and restarting a node for it would only make that worse. */
  public boolean isReady() {
    return ready;
  }

  public String advice() {
    return advice;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
