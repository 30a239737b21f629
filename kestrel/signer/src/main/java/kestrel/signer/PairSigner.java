package kestrel.signer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Consent;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Reject;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.pair.SignerMessage.Wish;
import kestrel.protocol.pair.SignerMessage.WishSeal;
import kestrel.protocol.pair.SignerMessage.WishVote;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.signer.LogChange.Standing;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a signer that serves one or two nodes (G2 to G6), which are numbered from 0. It
 * touches no clock or socket, and one thread owns it.
 *
 * <p>A driver gives it what has arrived, and then calls {@link #finish}, also at least twice in
 * each T. Messages leave only from there, after the log has been synced.
 */
public final class PairSigner {
  /** G6: the messages that need no log, by prefix, with the bytes that follow the genesis hash. */
  private static final Map<String, Integer> STATEMENTS =
      Map.of("tessera/beat", 73, "tessera/peer", 32, "tessera/draw", 8, "tessera/here", 36);

  /** G2: a floor rises only to what every node has claimed for this long. */
  private static final int FLOOR_LAG_SLOTS = 1024;

  /** S5: how far above F's slot a lost log's slot floor is put. */
  private static final int SLOTS_AHEAD = 3;

  public record Delivery(int node, SignerMessage message) {}

  private final ChainParams params;
  private final PairLog log;
  private final boolean failsOver;
  private final RandomGenerator random;
  private final Map<Key, SigningKey> secrets = new HashMap<>();
  private final List<Seat> seats;
  private final List<Seat> configured;
  private final List<Delivery> outbox = new ArrayList<>();
  private Challenge run;
  private boolean haveKeysChanged;

  /** Time in which the signer ran. What passed while it was paused is no node's fault. */
  private long nowMillis;

  private long lastTimerMillis;
  private long lastSlotMillis;

  /** The lowest that any node has claimed since {@link #lowestSinceMillis}. */
  private Position lowestPosition = Position.ZERO;

  private long lowestSlot;
  private long lowestSinceMillis;
  private long signedByBoth;
  private long signedAlone;
  private long rejections;

  public PairSigner(
      ChainParams params,
      List<byte[]> seeds,
      PairLog log,
      int nodes,
      boolean failsOver,
      RandomGenerator random) {
    this.params = params;
    this.log = log;
    this.failsOver = failsOver;
    this.random = random;
    this.seats = List.of(new Seat(0, params), new Seat(1, params));
    this.configured = seats.subList(0, nodes);
    this.run = Challenge.draw(random);
    seeds.stream().map(SigningKey::fromSeed).forEach(secret -> secrets.put(secret.key(), secret));
  }

  /** G1. It replaces any earlier connection of that node. */
  public void connected(int node) {
    Seat seat = seats.get(node);
    if (seats.stream().noneMatch(each -> each.isConnected)) {
      configured.forEach(each -> each.expect(nowMillis));
    }
    outbox.removeIf(delivery -> delivery.node() == node);
    seat.connect();
    send(seat, keys());
    log.bans().forEach(block -> tellBan(seat, new Reject(block, false, List.of())));
    for (Ballot ballot : log.lastBallots(16)) {
      log.servedKeys().stream()
          .filter(key -> log.hasSigned(key, ballot))
          .forEach(key -> send(seat, voted(key, ballot)));
    }
    partnerOf(seat).wishes.values().forEach(waiting -> send(seat, waiting.wish()));
  }

  public void disconnected(int node) {
    seats.get(node).disconnect();
  }

  /** What only a signer may say is ignored. */
  public void receive(int node, SignerMessage message) {
    Seat seat = seats.get(node);
    switch (message) {
      case Progress progress -> progress(seat, progress);
      case Wish wish -> wish(seat, wish);
      case Consent(Hash id) -> consent(seat, id);
      case Reject reject -> reject(seat, reject);
      case Voted(Vote vote) -> compareWithLog(vote);
      case Rejoined floors when floors.run().equals(run) && isUntrusted(floors.key()) ->
          seat.rejoined.put(floors.key(), floors);
      case Sign sign -> send(seat, new SignerMessage.Signed(sign.id(), signStatement(sign)));
      default -> {}
    }
  }

  /** G4. The driver then closes the connections, which is how nodes forget. */
  public void liftBans() {
    log.change(new LogChange.BansLifted());
  }

  /**
   * Does what is due, syncs the log, and only then gives what is to be sent.
   *
   * @throws SignerException if a write fails, after which the signer must not be used
   */
  public List<Delivery> finish(long timerMillis) throws SignerException {
    nowMillis += Math.clamp(timerMillis - lastTimerMillis, 0, params.gossipMillis());
    lastTimerMillis = timerMillis;
    rejoin();
    if (haveKeysChanged) {
      haveKeysChanged = false;
      sendToBoth(keys());
    }
    seats.forEach(this::signAloneIfDue);
    tellPresence();
    raiseFloorsIfDue();
    log.commit();
    List<Delivery> deliveries = List.copyOf(outbox);
    outbox.clear();
    return deliveries;
  }

  public SignerStatus status() {
    List<SignerStatus.Node> nodes =
        configured.stream()
            .map(seat -> new SignerStatus.Node(seat.isConnected, isPresent(seat), seat.progress))
            .toList();
    List<Key> keys = log.servedKeys();
    int untrusted = (int) keys.stream().filter(this::isUntrusted).count();
    return new SignerStatus(
        nodes, keys.size(), untrusted, log.bans(), rejections, signedByBoth, signedAlone);
  }

  // Wishes and consent (G2, G3).

  /** A draft that finality has passed needs no answer, and a node must not go absent over it. */
  private void progress(Seat seat, Progress progress) {
    seat.tell(progress);
    noteLowest(progress);
    Seat partner = partnerOf(seat);
    boolean hasDropped =
        partner
            .wishes
            .values()
            .removeIf(waiting ->
                waiting.wish() instanceof WishSeal seal
                    && seal.draft().header().slot() <= progress.finalizedSlot());
    if (hasDropped && partner.wishes.isEmpty()) {
      seat.noteAnswer();
    }
  }

  private void wish(Seat seat, Wish wish) {
    Seat partner = partnerOf(seat);
    seat.noteWish(wish);
    if (answerFromLog(seat, wish)) {
      return;
    }
    if (partner.wishes.remove(wish.id()) instanceof Seat.Waiting same) {
      signForBoth(partner, same.wish());
      signForBoth(seat, wish);
      return;
    }
    if (wish instanceof WishSeal) {
      seat.wishes.values().removeIf(older -> older.wish() instanceof WishSeal);
    }
    seat.wishes.putLast(
        wish.id(), new Seat.Waiting(wish, nowMillis, seat.unconfirmedBans.isEmpty()));
    partner.awaitAnswer(seat.wished, nowMillis);
    send(partner, wish);
  }

  /** Tells the node what was signed in the wish's place. Says whether nothing is left to sign. */
  private boolean answerFromLog(Seat seat, Wish wish) {
    if (wish instanceof WishVote(Ballot ballot, List<Key> keys)) {
      for (Key key : keys.stream().filter(log::serves).distinct().toList()) {
        if (log.signedInPlaceOf(key, ballot) instanceof Ballot signed) {
          send(seat, voted(key, signed));
        }
      }
    }
    return freeKeys(wish).isEmpty();
  }

  private void consent(Seat seat, Hash id) {
    if (seat.unconfirmedBans.remove(id)) {
      return;
    }
    Seat partner = partnerOf(seat);
    if (partner.wishedNumbers.get(id) instanceof Long number) {
      seat.noteAccepted(number);
    }
    if (partner.wishes.remove(id) instanceof Seat.Waiting waiting) {
      signForBoth(partner, waiting.wish());
    }
  }

  private void signForBoth(Seat wisher, Wish wish) {
    signedByBoth += sign(wish, signers(wisher, wish));
  }

  /** The newest first, since a node's later wish is the better informed. */
  private void signAloneIfDue(Seat seat) {
    seat.wishes.values().removeIf(this::isOver);
    if (waitsForPartnerOf(seat)) {
      return;
    }
    for (Seat.Waiting waiting : seat.wishes.sequencedValues().reversed()) {
      List<Key> keys = waiting.mayGoAlone() ? signers(seat, waiting.wish()) : List.of();
      if (!keys.isEmpty() && isWithinAllowance(seat, waiting.wish())) {
        signedAlone += sign(waiting.wish(), keys);
      }
    }
  }

  /**
   * Even failing over, a node that has fallen behind must not take the slots of one that has not.
   */
  private boolean waitsForPartnerOf(Seat seat) {
    Seat partner = partnerOf(seat);
    return isPresent(partner)
        && (!failsOver
            || partner.progress.finalizedSlot() > seat.progress.finalizedSlot() + SLOTS_AHEAD);
  }

  /** One mad node must not fill the log with the places of the next years. */
  private boolean isWithinAllowance(Seat seat, Wish wish) {
    return switch (wish) {
      case WishVote(Ballot ballot, _) ->
          log.hasVotesAt(ballot.position()) || seat.positionsAlone.take(nowMillis);
      case WishSeal seal ->
          log.hasSealsAt(seal.draft().header().slot()) || seat.slotsAlone.take(nowMillis);
    };
  }

  /** A draft outlasts the wait for a node that hangs, or pairs alone would never make a block. */
  private boolean isOver(Seat.Waiting waiting) {
    return freeKeys(waiting.wish()).isEmpty()
        || (waiting.wish() instanceof WishSeal
            && nowMillis - waiting.sinceMillis() >= 3 * params.slotMillis());
  }

  /** The rule that keeps a key honest: one signature for each place above its floors. */
  private List<Key> freeKeys(Wish wish) {
    return switch (wish) {
      case WishVote(Ballot ballot, List<Key> keys) ->
          keys.stream()
              .filter(key ->
                  log.serves(key)
                      && ballot.position().isAfter(log.standing(key).floor())
                      && log.signedInPlaceOf(key, ballot) == null)
              .distinct()
              .toList();
      case WishSeal(Key key, var draft) -> {
        long slot = draft.header().slot();
        boolean isFree =
            log.serves(key) && slot > log.standing(key).slotFloor() && !log.hasSealed(key, slot);
        yield isFree ? List.of(key) : List.of();
      }
    };
  }

  /** A banned block that others have finalized can be a round's ghost, which needs precommits. */
  private List<Key> signers(Seat wisher, Wish wish) {
    Hash block =
        switch (wish) {
          case WishVote(Ballot ballot, _) -> ballot.target().hash();
          case WishSeal seal -> seal.draft().header().parentHash();
        };
    if (log.isBanned(block) && !block.equals(wisher.progress.finalized())) {
      return List.of();
    }
    return freeKeys(wish).stream().filter(key -> log.standing(key).trusted()).toList();
  }

  private int sign(Wish wish, List<Key> keys) {
    if (keys.isEmpty()) {
      return 0;
    }
    switch (wish) {
      case WishVote(Ballot ballot, _) -> {
        log.recordVote(ballot, keys);
        keys.forEach(key -> sendToBoth(voted(key, ballot)));
      }
      case WishSeal(Key key, var draft) -> {
        UnsealedHeader header = draft.header().unsealed();
        log.recordSeal(key, header.slot());
        sendToBoth(new SignerMessage.Sealed(header.seal(signature(key, header.sealMessage()))));
      }
    }
    return keys.size();
  }

  // Disputes (G4).

  private void reject(Seat seat, Reject reject) {
    seat.noteAnswer();
    if (failsOver || log.isBanned(reject.hash())) {
      return;
    }
    rejections++;
    Seat partner = partnerOf(seat);
    if (reject.draft()) {
      partner.wishes.remove(reject.hash());
      send(partner, reject);
    } else {
      log.change(new LogChange.Banned(seat.index, reject.hash()));
      tellBan(partner, reject);
    }
  }

  private void tellBan(Seat seat, Reject ban) {
    seat.unconfirmedBans.add(ban.hash());
    seat.wishes.replaceAll((_, each) -> new Seat.Waiting(each.wish(), each.sinceMillis(), false));
    send(seat, ban);
  }

  // Coming back (G5).

  /** A vote that the log lacks shows that the log is old, or that the key is in use elsewhere. */
  private void compareWithLog(Vote vote) {
    Key key = vote.voter();
    Ballot ballot = vote.ballot();
    if (log.serves(key)
        && ballot.position().isAfter(log.standing(key).floor())
        && !log.hasSigned(key, ballot)
        && vote.isValidlySigned()) {
      log.recordVote(ballot, List.of(key));
      log.change(log.standing(key).marked(false, false));
      run = Challenge.draw(random);
      haveKeysChanged = true;
      for (Seat each : seats) {
        each.rejoined.clear();
        each.wishes.clear();
      }
    }
  }

  /** Neither node alone can set the floors too low, which is unsafe, or too high, which locks. */
  private void rejoin() {
    if (seats.stream().allMatch(seat -> seat.rejoined.isEmpty())) {
      return;
    }
    for (Key key : log.servedKeys()) {
      List<Seat> asked =
          seats.stream().filter(seat -> isPresent(seat) || seat.rejoined.containsKey(key)).toList();
      if (asked.isEmpty() || !asked.stream().allMatch(seat -> seat.rejoined.containsKey(key))) {
        continue;
      }
      List<Rejoined> told = asked.stream().map(seat -> seat.rejoined.get(key)).toList();
      Position floor = told.stream().map(Rejoined::floor).max(Comparator.naturalOrder()).get();
      long slotFloor = told.stream().mapToLong(Rejoined::slotFloor).max().getAsLong();
      if (asked.stream().allMatch(seat -> hasPassed(seat.progress, floor, slotFloor))) {
        Standing raised = log.standing(key).raised(floor, slotFloor);
        log.change(raised.marked(true, false));
        seats.forEach(seat -> seat.rejoined.remove(key));
        haveKeysChanged = true;
      }
    }
  }

  private static boolean hasPassed(Progress progress, Position floor, long slotFloor) {
    return progress.position().isAfter(floor)
        && progress.finalizedSlot() + SLOTS_AHEAD >= slotFloor;
  }

  private void noteLowest(Progress progress) {
    if (lowestPosition.isAfter(progress.position())) {
      lowestPosition = progress.position();
    }
    lowestSlot = Math.min(lowestSlot, progress.finalizedSlot());
  }

  private void raiseFloorsIfDue() {
    if (nowMillis - lowestSinceMillis >= FLOOR_LAG_SLOTS * params.slotMillis()) {
      log.raiseFloors(SigningLog.floorUnder(lowestPosition), lowestSlot);
      lowestSinceMillis = nowMillis;
      lowestPosition = configured.getFirst().progress.position();
      lowestSlot = configured.getFirst().progress.finalizedSlot();
      noteLowest(configured.getLast().progress);
    }
  }

  // The rest.

  private @Nullable Signature signStatement(Sign request) {
    byte[] message = request.message();
    for (Map.Entry<String, Integer> kind : STATEMENTS.entrySet()) {
      byte[] start = new ScaleWriter().ascii(kind.getKey()).hash(log.genesisHash()).toBytes();
      if (log.serves(request.key())
          && message.length == start.length + kind.getValue()
          && Arrays.equals(message, 0, start.length, start, 0, start.length)) {
        return signature(request.key(), message);
      }
    }
    return null;
  }

  private void tellPresence() {
    boolean isNewSlot = nowMillis - lastSlotMillis >= params.slotMillis();
    lastSlotMillis = isNewSlot ? nowMillis : lastSlotMillis;
    for (Seat seat : seats) {
      Boolean present = isPresent(partnerOf(seat));
      if (isNewSlot || !present.equals(seat.toldOfPartner)) {
        seat.toldOfPartner = present;
        send(seat, new SignerMessage.Partner(present));
      }
    }
  }

  private boolean isPresent(Seat seat) {
    return seat.isPresentFor(partnerOf(seat), nowMillis);
  }

  private boolean isUntrusted(Key key) {
    return log.serves(key) && !log.standing(key).trusted();
  }

  private Seat partnerOf(Seat seat) {
    return seats.get(1 - seat.index);
  }

  private Keys keys() {
    return new Keys(
        log.genesisHash(),
        run,
        log.servedKeys().stream().map(key -> new Keys.Trust(key, !isUntrusted(key))).toList());
  }

  private Voted voted(Key key, Ballot ballot) {
    return new Voted(new Vote(ballot, key, signature(key, ballot.encode())));
  }

  private Signature signature(Key key, byte[] message) {
    return requireNonNull(secrets.get(key)).sign(message);
  }

  private void sendToBoth(SignerMessage message) {
    seats.forEach(seat -> send(seat, message));
  }

  private void send(Seat seat, SignerMessage message) {
    if (seat.isConnected) {
      outbox.add(new Delivery(seat.index, message));
    }
  }
}
