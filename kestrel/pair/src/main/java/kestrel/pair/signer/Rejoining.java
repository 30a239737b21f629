package kestrel.pair.signer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import kestrel.crypto.Key;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Show;
import kestrel.protocol.pair.SignerMessage.ShowBlock;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.signer.KeyChange;
import org.jspecify.annotations.Nullable;

/**
 * Says when an untrusted log may be trusted again, and with which floors (G8). That takes the word
 * of every node that the operator relies on, or else a proof. So neither node of a pair can set the
 * floors too low, which is unsafe, or too high, which locks the key.
 */
final class Rejoining {
  /** A node whose F rises for this long, and that has not rejoined, is heard by no author. */
  private static final int UNHEARD_UNITS = 16;

  private final ChainParams params;
  private final Attendance attendance;
  private final ClaimDesk claims;
  private final boolean failsOver;

  /** Where each node has sent Rejoined for a key, in this run and on this connection. */
  private final List<Map<Key, Rejoins>> rejoined = List.of(new TreeMap<>(), new TreeMap<>());

  /** By seat. */
  private final List<AdmissionProof> proofs;

  Rejoining(
      ChainParams params,
      Attendance attendance,
      ClaimDesk claims,
      List<Frontier> frontiers,
      boolean failsOver) {
    this.params = params;
    this.attendance = attendance;
    this.claims = claims;
    this.failsOver = failsOver;
    this.proofs =
        frontiers.stream()
            .map(frontier -> new AdmissionProof(params, frontier, claims::isAnotherProcesses))
            .toList();
  }

  void rejoined(Seat seat, Key key) {
    if (seat.progress instanceof Progress told) {
      rejoined.get(seat.index).merge(key, Rejoins.at(told.position()), Rejoins::then);
    }
  }

  void shown(Seat seat, Show show) {
    if (seat.owesProof) {
      switch (show) {
        case ShowVotes(List<Vote> votes) -> proofs.get(seat.index).shown(votes, toProve(seat));
        case ShowBlock(Block block) -> proofs.get(seat.index).shown(block.header());
      }
    }
  }

  /** The run or the node's connection has ended. */
  void forget(Seat seat) {
    rejoined.get(seat.index).clear();
    proofs.get(seat.index).forget();
    seat.followedMillis = 0;
  }

  /** G14: what was said or proved of a key's earlier stay is void. */
  void follow(KeyChange.Result change) {
    for (Map<Key, Rejoins> told : rejoined) {
      change.gone().forEach(told::remove);
      change.come().forEach(told::remove);
    }
    proofs.forEach(AdmissionProof::forget);
  }

  /** Whether the node's F has been rising for so long that its own claim should be final. */
  boolean follows(Seat seat) {
    return seat.followedMillis >= UNHEARD_UNITS * params.unitMillis();
  }

  boolean isWaiting(Key key) {
    return rejoined.stream().anyMatch(told -> told.containsKey(key));
  }

  /** Asks each node that cannot wait for its partner's word for the next part of its proof. */
  List<Delivery> askForProofs(long nowMillis) {
    List<Delivery> asks = new ArrayList<>();
    for (Seat seat : attendance.seats()) {
      seat.owesProof =
          goesAlone(seat)
              && rejoined.get(seat.index).keySet().stream()
                  .anyMatch(key -> proofOf(seat, key) == null);
      if (seat.owesProof && seat.progress instanceof Progress told) {
        for (Ask ask : proofs.get(seat.index).ask(told.position().setId(), nowMillis)) {
          asks.add(new Delivery(seat.index, ask));
        }
      }
    }
    return asks;
  }

  /** Gives each order once. */
  List<SigningRequest> takeDue() {
    Set<Key> keys = new TreeSet<>();
    rejoined.forEach(told -> keys.addAll(told.keySet()));
    List<SigningRequest> orders = new ArrayList<>();
    for (Key key : keys) {
      SigningRequest order = byWord(key);
      for (Seat seat : attendance.seats()) {
        order = order == null ? byProof(seat, key) : order;
      }
      if (order != null) {
        orders.add(order);
        rejoined.forEach(told -> told.remove(key));
      }
    }
    return orders;
  }

  private @Nullable SigningRequest byWord(Key key) {
    List<Seat> witnesses = witnesses();
    Seat first = witnesses.getFirst();
    Seat last = witnesses.getLast();
    if (rejoined.get(first.index).get(key) instanceof Rejoins one
        && rejoined.get(last.index).get(key) instanceof Rejoins other
        && one.sharedWith(other) instanceof Position at
        && standTogether(first, last)) {
      return trust(key, new Position(at.setId(), at.round() - 1), first.finalizedSlot());
    }
    return null;
  }

  /** The node must have saved the rounds past the floor. */
  private @Nullable SigningRequest byProof(Seat seat, Key key) {
    if (goesAlone(seat)
        && rejoined.get(seat.index).get(key) instanceof Rejoins told
        && proofOf(seat, key) instanceof AdmissionProof.Proved proved
        && told.last().isAfter(proved.round())
        && (failsOver || isDoneWith(attendance.partnerOf(seat), key, proved.round()))) {
      return trust(key, proved.round(), proved.slot());
    }
    return null;
  }

  /**
   * A standby may have come since the proved block, so a present partner must have read on from it.
   * And it tells only of claims above the log's term, which the node's greatest claim may raise.
   */
  private AdmissionProof.@Nullable Proved proofOf(Seat seat, Key key) {
    Seat partner = attendance.partnerOf(seat);
    return proofs.get(seat.index).of(key) instanceof AdmissionProof.Proved proved
            && !claims.termAt(seat, key).isGreaterThan(proved.claim())
            && (failsOver || !partner.isPresent() || claims.readsAllAbove(partner, proved.slot()))
        ? proved
        : null;
  }

  /** A partner that has rejoined too may still need that round, until it has saved a later one. */
  private boolean isDoneWith(Seat partner, Key key, Position round) {
    return !partner.isPresent()
        || (rejoined.get(partner.index).get(key) instanceof Rejoins told
            ? told.last().isAfter(round)
            : partner.isPast(round));
  }

  private SigningRequest trust(Key key, Position floor, long finalizedSlot) {
    long slotFloor = finalizedSlot + params.slotsIn(SigningLog.LOST_LOG_UNITS);
    return new SigningRequest.Trust(key, floor, slotFloor);
  }

  /** Both nodes of a pair, present or not, or else the only or the chosen one. */
  private List<Seat> witnesses() {
    return attendance.chosen() instanceof Seat chosen ? List.of(chosen) : attendance.seats();
  }

  private boolean goesAlone(Seat seat) {
    Seat partner = attendance.partnerOf(seat);
    return witnesses().size() == 2
        && seat.isPresent()
        && (failsOver || !partner.isPresent() || follows(partner));
  }

  private Map<Key, Claim> toProve(Seat seat) {
    Map<Key, Claim> admitted = new HashMap<>();
    for (Key key : rejoined.get(seat.index).keySet()) {
      if (claims.freshAdmission(seat, key) instanceof Claim claim) {
        admitted.put(key, claim);
      }
    }
    return admitted;
  }

  private static boolean standTogether(Seat first, Seat last) {
    return first.isPresent()
        && last.isPresent()
        && first.progress instanceof Progress one
        && last.progress instanceof Progress other
        && one.position().equals(other.position())
        && one.finalized().equals(other.finalized())
        && one.finalizedSlot() == other.finalizedSlot();
  }
}
