package kestrel.node.monitor;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import kestrel.node.activity.Activity;
import kestrel.node.activity.RpcLoad;
import kestrel.node.pair.PairReport;
import kestrel.store.api.StoreStats;
import org.jspecify.annotations.Nullable;

/** A node at one moment, in the form that the status page reads. */
public record Overview(
    String name,
    String version,
    String genesis,
    @Nullable ChainReport chain,
    Condition condition,
    String advice,
    List<Condition> conditions,
    Participation.Report participation,
    boolean safeToStop,
    @Nullable LaunchReport launch,
    long slot,
    long slotMillis,
    ClockReport clock,
    FinalityReport finality,
    List<Duty> duties,
    Map<String, String> keyNames,
    long missedBlocks,
    Map<String, Long> peersByClient,
    long memberPeers,
    PeerReport peers,
    long bestPeerNumber,
    RpcLoad.Figures rpc,
    int pooled,
    int throttle,
    StoreStats storage,
    long freeDiskBytes,
    List<Activity.Timing> recent,
    @Nullable String conflict,
    @Nullable Object divergence,
    @Nullable PairReport pair) {

  public boolean ready() {
    return conditions.stream().allMatch(Condition::isReady);
  }

  /** One of this node's keys. {@code nextSlot} is its next turn at rank 0, if that is soon. */
  public record Duty(
      String key,
      boolean member,
      boolean lostSeat,
      boolean trusted,
      boolean voting,
      boolean contested,
      @Nullable Long nextSlot,
      long authoredBlocks,
      long missedBlocks,
      long missedVotes,
      BigDecimal rewards,
      @Nullable StakeReport stake) {

    static final List<String> STANDINGS = List.of("voting", "silent", "lost_seat", "unelected");

    String standing() {
      if (member) {
        return voting ? "voting" : "silent";
      }
      return lostSeat ? "lost_seat" : "unelected";
    }
  }
}
