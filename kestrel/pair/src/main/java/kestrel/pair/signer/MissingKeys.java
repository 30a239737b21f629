package kestrel.pair.signer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import kestrel.crypto.Key;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Show;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.signer.FollowedSetFile.FollowedSet;

/**
 * Watches the keys that have a log here and were never exported, but that the signer has not found.
 * Such a key may have left on purpose, and then it has no seat, or votes from elsewhere.
 */
final class MissingKeys {
  private static final int ASK_UNITS = 4;
  private static final int EXCUSED_UNITS = 16;

  private final Map<Key, Long> excusedUntilMillis = new TreeMap<>();
  private final Attendance attendance;
  private final Allowance looks;
  private final long excusedMillis;

  /** By seat. They serve only to learn each node's set. */
  private final List<Frontier> sets;

  MissingKeys(List<Key> keys, Attendance attendance, Supplier<Frontier> newSet, long unitMillis) {
    keys.forEach(key -> excusedUntilMillis.put(key, Long.MIN_VALUE));
    this.attendance = attendance;
    this.looks = new Allowance(1, 1, ASK_UNITS * unitMillis);
    this.excusedMillis = EXCUSED_UNITS * unitMillis;
    this.sets = List.of(newSet.get(), newSet.get());
  }

  void found(List<Key> keys) {
    keys.forEach(excusedUntilMillis::remove);
  }

  void receive(Seat seat, SignerMessage message, long nowMillis) {
    if (excusedUntilMillis.isEmpty()) {
      return;
    }
    if (message instanceof Progress told) {
      sets.get(seat.index).partnerTells(told, told);
    } else if (message instanceof Show show) {
      sets.get(seat.index).partnerShows(show);
    }
    if (message instanceof ShowVotes shown && seat.progress instanceof Progress told) {
      shown.votes().stream()
          .filter(vote -> vote.ballot().position().setId() == told.position().setId())
          .forEach(vote -> excusedUntilMillis.replace(vote.voter(), nowMillis + excusedMillis));
    }
  }

  /** Gives what the nodes are to be asked. */
  List<Delivery> asks(long nowMillis) {
    if (excusedUntilMillis.isEmpty()) {
      return List.of();
    }
    boolean areVotesDue = looks.take(nowMillis);
    List<Delivery> asks = new ArrayList<>();
    for (Seat seat : attendance.seats()) {
      if (seat.isPresent() && seat.progress instanceof Progress told) {
        if (sets.get(seat.index).askOfPartner(nowMillis) instanceof Ask ask) {
          asks.add(new Delivery(seat.index, ask));
        }
        if (areVotesDue && excusedUntilMillis.keySet().stream().anyMatch(this::mayBeSeated)) {
          asks.add(new Delivery(seat.index, new AskVotes(told.position().setId())));
        }
      }
    }
    return asks;
  }

  /** How many may have a seat, and have not lately been seen to vote. */
  int countNeeded(long nowMillis) {
    return (int)
        excusedUntilMillis.entrySet().stream()
            .filter(each -> nowMillis >= each.getValue() && mayBeSeated(each.getKey()))
            .count();
  }

  private boolean mayBeSeated(Key key) {
    for (Seat seat : attendance.seats()) {
      FollowedSet set = sets.get(seat.index).followed();
      if (seat.isPresent()
          && seat.progress instanceof Progress told
          && (set.id() != told.position().setId() || set.members().contains(key))) {
        return true;
      }
    }
    return false;
  }
}
