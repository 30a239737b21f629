package kestrel.pair.signer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;
import kestrel.signer.KeyChange;
import org.jspecify.annotations.Nullable;

/**
 * Says when an untrusted log may be trusted again, and with which floors (G8). Neither node alone
 * can set them too low, which is unsafe, or too high, which locks the key.
 */
final class Rejoining {
  /** A node whose F rises for this long, and that has not rejoined, is heard by no author. */
  private static final int UNHEARD_UNITS = 16;

  /** Such a node learns of each block from its partner, and so is a little behind it. */
  private static final int APART_UNITS = 3;

  private final ChainParams params;
  private final long unheardMillis;
  private final boolean failsOver;
  private final BiPredicate<Seat, Position> maySetFloors;

  /** Where each node has sent Rejoined for a key, in this run and on this connection. */
  private final List<Map<Key, Rejoins>> rejoined = List.of(new TreeMap<>(), new TreeMap<>());

  /** Where each node has been since it followed the chain past a fresh round. */
  private final Map<Seat, Rejoins> followed = new HashMap<>();

  /**
   * By seat. A partner could otherwise lead such a node through rounds that the key has voted in.
   */
  private final List<FreshRound> freshRounds;

  Rejoining(ChainParams params, boolean failsOver, BiPredicate<Seat, Position> maySetFloors) {
    this.params = params;
    this.maySetFloors = maySetFloors;
    this.unheardMillis = UNHEARD_UNITS * params.unitMillis();
    this.failsOver = failsOver;
    this.freshRounds =
        List.of(new FreshRound(params.unitMillis()), new FreshRound(params.unitMillis()));
  }

  FreshRound freshRoundOf(Seat seat) {
    return freshRounds.get(seat.index);
  }

  void rejoined(Seat seat, Key key) {
    if (seat.progress instanceof Progress told) {
      rejoined.get(seat.index).merge(key, Rejoins.at(told.position()), Rejoins::then);
    }
  }

  void progressed(Seat seat) {
    if (seat.progress instanceof Progress told && freshRoundOf(seat).isPassedBy(told)) {
      followed.merge(seat, Rejoins.at(told.position()), Rejoins::then);
    }
  }

  /** The run or the node's connection has ended. */
  void forget(Seat seat) {
    rejoined.get(seat.index).clear();
    followed.remove(seat);
    freshRoundOf(seat).forget();
    seat.followedMillis = 0;
  }

  /** G14: a round that was fresh for the old keys is not so for one that has come. */
  void follow(KeyChange.Result change) {
    for (Map<Key, Rejoins> told : rejoined) {
      change.gone().forEach(told::remove);
      change.come().forEach(told::remove);
    }
    if (!change.come().isEmpty()) {
      followed.clear();
      freshRounds.forEach(FreshRound::forget);
    }
  }

  /** Whether the node's F has been rising for so long that its own claim should be final. */
  boolean follows(Seat seat) {
    return seat.followedMillis >= unheardMillis;
  }

  boolean isWaiting(Seat seat) {
    return !rejoined.get(seat.index).isEmpty();
  }

  boolean isWaiting(Key key) {
    return rejoined.stream().anyMatch(told -> told.containsKey(key));
  }

  /** Gives each order once. */
  List<SigningRequest> takeDue(List<Seat> present) {
    List<Seat> asked =
        failsOver
            ? present.stream().filter(seat -> !rejoined.get(seat.index).isEmpty()).limit(1).toList()
            : present;
    if (asked.isEmpty() || !standTogether(asked.getFirst(), asked.getLast())) {
      return List.of();
    }
    Seat first = asked.getFirst();
    Seat last = asked.getLast();
    long slotFloor =
        Math.max(first.finalizedSlot(), last.finalizedSlot())
            + params.slotsIn(SigningLog.LOST_LOG_UNITS);
    Set<Key> keys = new TreeSet<>();
    asked.forEach(seat -> keys.addAll(rejoined.get(seat.index).keySet()));

    List<SigningRequest> orders = new ArrayList<>();
    for (Key key : keys) {
      if (rejoinsOf(first, key) instanceof Rejoins one
          && rejoinsOf(last, key) instanceof Rejoins other
          && one.sharedWith(other) instanceof Position at) {
        Position floor = new Position(at.setId(), at.round() - 1);
        orders.add(new SigningRequest.Trust(key, floor, slotFloor));
        rejoined.forEach(told -> told.remove(key));
      }
    }
    return orders;
  }

  private @Nullable Rejoins rejoinsOf(Seat seat, Key key) {
    Rejoins rejoins =
        rejoined.get(seat.index).get(key) instanceof Rejoins told ? told : followed.get(seat);
    return rejoins != null && maySetFloors.test(seat, rejoins.last()) ? rejoins : null;
  }

  private boolean standTogether(Seat first, Seat last) {
    if (!(first.progress instanceof Progress one) || !(last.progress instanceof Progress other)) {
      return false;
    }
    if (followed.containsKey(first) || followed.containsKey(last)) {
      return Math.abs(one.finalizedSlot() - other.finalizedSlot()) <= params.slotsIn(APART_UNITS);
    }
    return one.position().equals(other.position())
        && one.finalized().equals(other.finalized())
        && one.finalizedSlot() == other.finalizedSlot();
  }
}
