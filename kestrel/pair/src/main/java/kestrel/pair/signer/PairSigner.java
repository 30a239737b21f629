package kestrel.pair.signer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Heard;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.Show;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.signer.FollowedSetFile;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;

/**
 * Signs what the {@link Scheduler} approves, as far as the {@link Signer} allows, and brings an
 * untrusted log back (G8). It touches no timer or socket, and one thread owns it.
 *
 * <p>A driver calls {@link #begin}, gives what has arrived, and calls {@link #finish}, at least
 * four times in each T. Messages leave only from there, after the log has been synced.
 */
public final class PairSigner {
  /** No chain has so many sets, and the ids of two chains all but never come so close (F1). */
  private static final long MAX_SETS = 1L << 32;

  private static final int STALL_UNITS = 3;

  private final Signer signer;
  private final RandomGenerator random;
  private final LongSupplier wallSlot;
  private final Attendance attendance;
  private final Scheduler scheduler;
  private final Rejoining rejoining;
  private final ClaimDesk claims;
  private final SavedHeight height;
  private final MissingKeys missing;
  private final List<SavedFrontier> savedFrontiers = new ArrayList<>();
  private final List<SigningRequest.Distrust> distrusted = new ArrayList<>();
  private final Set<Seat> newcomers = new HashSet<>();
  private final List<Delivery> replies = new ArrayList<>();

  private final List<NodeRun> runs;
  private final long stallMillis;

  private boolean haveKeysChanged;
  private long lackedVotes;

  /**
   * @param nodes a file for each node that it serves
   * @param saveHeight keeps a block number for the operator's commands (G13.3)
   */
  public PairSigner(
      Header genesis,
      Signer signer,
      List<FollowedSetFile> nodes,
      LongConsumer saveHeight,
      boolean failsOver,
      RandomGenerator random,
      LongSupplier wallMillis) {
    ChainParams params = genesis.params();
    long firstSetId = Position.first(signer.genesisHash()).setId();
    ValidatorSet firstSet = requireNonNull(genesis.announcement());
    this.signer = signer;
    this.wallSlot = () -> params.slotAt(wallMillis.getAsLong());
    this.random = random;
    this.attendance = new Attendance(params, nodes.size(), signer.logs().size());
    Supplier<Frontier> newFrontier = () -> new Frontier(firstSetId, firstSet, params, wallSlot);
    this.missing =
        new MissingKeys(signer.missingKeys(), attendance, newFrontier, params.unitMillis());
    List<Frontier> frontiers = new ArrayList<>();
    for (int node = 0; node < 2; node++) {
      Frontier frontier = newFrontier.get();
      frontiers.add(frontier);
      if (nodes.size() == 2) {
        savedFrontiers.add(new SavedFrontier(frontier, nodes.get(node), params.unitMillis()));
        frontier.begin(nodes.get(node).read(), lastVoted(signer));
      }
    }
    this.scheduler =
        new Scheduler(
            params,
            attendance,
            failsOver,
            frontiers,
            wish -> wish.isKeyless() || !ordersFor(wish).isEmpty());
    this.claims = new ClaimDesk(params, signer, attendance, failsOver, random);
    this.rejoining = new Rejoining(params, attendance, claims, frontiers, failsOver);
    this.height =
        new SavedHeight(
            attendance,
            params.unitMillis(),
            () -> !signer.logs().stream().allMatch(SigningLog::trusted),
            saveHeight);
    Challenge run = Keys.drawRun(random);
    this.runs = List.of(new NodeRun(run, random), new NodeRun(run, random));
    this.stallMillis = STALL_UNITS * params.unitMillis();
  }

  private static Position lastVoted(Signer signer) {
    return signer.logs().stream()
        .flatMap(log -> log.votes().stream())
        .map(Ballot::position)
        .max(Comparator.naturalOrder())
        .orElse(Position.ZERO);
  }

  /** S2: this start launches a new network. It comes before any input. */
  public void noteLaunch() {
    claims.noteLaunch();
  }

  public void begin(long timerMillis) {
    scheduler.tick(timerMillis);
  }

  /**
   * G14. It comes straight after {@link #begin}, so that nothing is half done for the old keys.
   *
   * @throws SignerException as {@link Signer#change} does
   */
  public KeyChange.Result change(KeyChange change) throws SignerException {
    Set<Key> before = signer.logs().stream().map(SigningLog::key).collect(toSet());
    KeyChange.Result result = signer.change(change);
    if (result.come().isEmpty() && result.gone().stream().noneMatch(before::contains)) {
      return result;
    }
    claims.follow(result);
    rejoining.follow(result);
    missing.found(result.come());
    for (Seat seat : attendance.seats()) {
      seat.allowFor(signer.logs().size());
      newcomers.add(seat);
      if (!runOf(seat).follow(result, before)) {
        beginRun(seat, Keys.drawRun(random));
      }
    }
    return result;
  }

  /** It replaces any earlier connection of that node. */
  public void connected(int node) {
    forgetConnection(node);
    newcomers.add(seat(node));
    scheduler.connected(seat(node));
  }

  public void disconnected(int node) {
    forgetConnection(node);
    attendance.disconnected(seat(node));
  }

  /** What only a signer may say is ignored. */
  public void receive(int node, SignerMessage message) {
    if (message instanceof Progress told && told.finalizedSlot() > seat(node).finalizedSlot()) {
      claims.inUse.noteRise(seat(node));
    }
    scheduler.receive(seat(node), withHeldKeysOnly(message));
    missing.receive(seat(node), message, scheduler.nowMillis());
    switch (message) {
      case Voted(Vote vote) -> compareWithLog(vote);
      case Show show -> rejoining.shown(seat(node), show);
      case Rejoined(Challenge itsRun, Key key)
          when itsRun.equals(runs.get(node).value())
              && isUntrusted(key)
              && claims.mayHaveAdmitted(seat(node), key) ->
          rejoining.rejoined(seat(node), key);
      case Sign(long id, Key key, byte[] statement) -> {
        boolean isInShare =
            !Beat.isMessage(statement) || seat(node).beats.admit(statement, scheduler.nowMillis());
        Signature signature = isInShare ? signer.signStatement(key, statement) : null;
        replies.add(new Delivery(node, new Signed(id, signature)));
      }
      case Heard(Beat beat) when isStrangers(beat) -> replies.add(new Delivery(node, message));
      case ClaimMessage.Start(Challenge itsRun) when itsRun.equals(runs.get(node).value()) ->
          claims.start(seat(node));
      case ClaimMessage.Start start when start.equals(ClaimMessage.Start.OFFER) ->
          runs.get(node).noteOffer();
      case ClaimMessage.Overtaken word when claims.takeOvertaken(seat(node), word) ->
          distrust(new SigningRequest.Distrust(word.key(), null));
      case ClaimMessage other -> claims.receive(seat(node), other, scheduler.nowMillis());
      default -> {}
    }
    if (message instanceof ClaimMessage.Admitted(Key key, _)
        && claims.hasAdmitted(seat(node), key)) {
      runs.get(node).noteAdmitted(key);
    }
  }

  /** Whether the driver should stop reading that node for T (G11). */
  public boolean isFlooding(int node) {
    return seat(node).isFlooding;
  }

  /** Signs for that node alone from now on, or for both again if there is none (G10). */
  public void choose(OptionalInt node) {
    attendance.choose(node.isPresent() ? seat(node.getAsInt()) : null);
  }

  /**
   * Does what is due, and gives what is to be sent.
   *
   * @throws SignerException if a write fails, after which the signer must not be used
   */
  public List<Delivery> finish() throws SignerException {
    // First, so that a node which is back has its say in the floors too.
    attendance.admit();
    signer.carryOut(List.copyOf(distrusted));
    distrusted.stream()
        .filter(order -> order.seen() != null)
        .forEach(order -> claims.noteLackedVote(order.key()));
    distrusted.clear();
    letNewKeysResume();
    raiseTermsOfLoneNodes();
    rejoin();
    savedFrontiers.forEach(each -> each.saveIfChanged(scheduler.nowMillis()));
    Scheduler.Decisions decisions = scheduler.finish();

    List<Delivery> deliveries = new ArrayList<>();
    for (Seat seat : attendance.seats()) {
      Set<Key> comingAnew = runOf(seat).takeComingAnew();
      if (!comingAnew.isEmpty()) {
        deliveries.add(new Delivery(seat.index, keysFor(seat, comingAnew)));
      }
      if (haveKeysChanged || newcomers.contains(seat)) {
        deliveries.add(new Delivery(seat.index, keysFor(seat, Set.of())));
      }
    }
    deliveries.addAll(claims.finish(scheduler.nowMillis()));
    deliveries.addAll(decisions.deliveries());
    for (Seat seat : attendance.seats()) {
      List<Wish> late = decisions.late().getOrDefault(seat, List.of());
      repeat(seat, late).forEach(vote -> deliveries.add(new Delivery(seat.index, new Voted(vote))));
    }
    for (Wish wish : decisions.approved()) {
      for (SignerMessage result : sign(wish)) {
        attendance.seats().forEach(seat -> deliveries.add(new Delivery(seat.index, result)));
      }
    }
    deliveries.addAll(height.update(scheduler.nowMillis()));
    deliveries.addAll(missing.asks(scheduler.nowMillis()));
    deliveries.addAll(replies);
    replies.clear();
    newcomers.clear();
    haveKeysChanged = false;
    deliveries.removeIf(delivery -> !seat(delivery.node()).isConnected);
    return deliveries;
  }

  public SignerStatus status() {
    List<SigningLog> logs = signer.logs();
    int untrusted = (int) logs.stream().filter(log -> !log.trusted()).count();
    return scheduler.status(
        logs.size(), untrusted, missing.countNeeded(scheduler.nowMillis()), lackedVotes);
  }

  // Signing.

  private List<SignerMessage> sign(Wish wish) throws SignerException {
    SigningResult signed = signer.carryOut(ordersFor(wish));
    return Stream.<SignerMessage>concat(
            signed.cast().stream().map(Voted::new), signed.sealed().stream().map(Sealed::new))
        .toList();
  }

  /** Those that the logs allow. */
  private List<SigningRequest> ordersFor(Wish wish) {
    Stream<SigningRequest> orders =
        switch (wish) {
          case Wish.ToVote(Ballot ballot, List<Key> keys) ->
              keys.stream().map(key -> new SigningRequest.Cast(key, ballot));
          case Wish.ToSeal(Key key, Block draft) ->
              Stream.of(
                  new SigningRequest.Seal(
                      key, draft.header().unsealed(), finalizedSlotBelow(draft)));
        };
    return orders.filter(signer::allows).toList();
  }

  /** No claim may bar the slots to come, even of a node that is alone. */
  private long finalizedSlotBelow(Block draft) {
    long claimed = present().mapToLong(Seat::finalizedSlot).min().orElse(0);
    long latest = Math.min(draft.header().slot() - 1, wallSlot.getAsLong());
    return Math.min(claimed, Math.max(latest, 0));
  }

  /** The logs' votes that a node lacks: all if it is new, else those in its late wishes' places. */
  private List<Vote> repeat(Seat seat, List<Wish> late) throws SignerException {
    boolean isNew = newcomers.contains(seat);
    List<SigningRequest> orders = new ArrayList<>();
    for (SigningLog log : isNew || !late.isEmpty() ? signer.logs() : List.<SigningLog>of()) {
      for (Ballot ballot : log.votes()) {
        if (isNew || late.stream().anyMatch(wish -> isInPlaceOf(wish, ballot))) {
          orders.add(new SigningRequest.Repeat(log.key(), ballot));
        }
      }
    }
    return signer.carryOut(orders).repeated();
  }

  private static boolean isInPlaceOf(Wish wish, Ballot signed) {
    return wish instanceof Wish.ToVote(Ballot wished, _)
        && wished.position().equals(signed.position())
        && wished.kind().stage() == signed.kind().stage();
  }

  // Coming back (G8).

  /** A vote that the log lacks shows that the log is old, or that the key is in use elsewhere. */
  private void compareWithLog(Vote vote) {
    if (signer.logOf(vote.voter()) instanceof SigningLog log
        && isOfThisChain(vote.ballot())
        && log.misses(vote.ballot())
        && vote.isValidlySigned()) {
      var order = new SigningRequest.Distrust(log.key(), vote.ballot());
      if (!log.after(order).equals(log)) {
        lackedVotes++;
        claims.inUse.noteVote(log.key(), scheduler.nowMillis());
        if (log.trusted() || claims.drawn.contains(log.key()) || rejoining.isWaiting(log.key())) {
          distrust(order);
        } else {
          distrusted.add(order); // The key is silent on both nodes already.
        }
      }
    }
  }

  private void distrust(SigningRequest.Distrust order) {
    distrusted.add(order);
    Challenge run = Keys.drawRun(random);
    claims.drawn.clear();
    attendance.seats().forEach(seat -> beginRun(seat, run));
  }

  private void beginRun(Seat seat, Challenge run) {
    runOf(seat).begin(run);
    rejoining.forget(seat);
    claims.forget(seat);
    haveKeysChanged = true;
  }

  /** G14: no claim becomes final in a stall, and the stall may be for want of that very key. */
  private void letNewKeysResume() {
    for (Seat seat : attendance.seats()) {
      if (scheduler.nowMillis() - seat.finalizedMillis >= stallMillis
          && runOf(seat).awaitsAny(key -> !isUntrusted(key))) {
        beginRun(seat, Keys.drawRun(random));
      }
    }
  }

  private NodeRun runOf(Seat seat) {
    return runs.get(seat.index);
  }

  /** Only its set's id ties a vote to a chain, and the key may have voted on others. */
  private boolean isOfThisChain(Ballot ballot) {
    long sets = ballot.position().setId() - Position.first(signer.genesisHash()).setId();
    return sets >= 0 && sets < MAX_SETS;
  }

  private boolean isStrangers(Beat beat) {
    byte[] message = beat.message(signer.genesisHash());
    return attendance.seats().stream().noneMatch(seat -> seat.beats.contains(message));
  }

  /** G13.2: or after a restart, the claim of a machine that the pair replaced would be foreign. */
  private void raiseTermsOfLoneNodes() {
    for (Seat seat : attendance.seats()) {
      Seat partner = attendance.partnerOf(seat);
      if (!partner.isPresent() || rejoining.follows(partner)) {
        claims.raiseTermsAlone(seat, scheduler.borneOutNumber(seat));
      }
    }
  }

  private void rejoin() throws SignerException {
    List<SigningRequest> orders = new ArrayList<>(claims.takeRegainedTrust());
    orders.addAll(rejoining.takeDue());
    signer.carryOut(orders);
    orders.forEach(order -> claims.inUse.noteTrusted(order.key()));
    haveKeysChanged |= !orders.isEmpty();
    replies.addAll(rejoining.askForProofs(scheduler.nowMillis()));
  }

  /**
   * A wish is passed on, and looked at in every step, so its size must not be the wisher's choice.
   */
  private SignerMessage withHeldKeysOnly(SignerMessage message) {
    return message instanceof Wish.ToVote(Ballot ballot, List<Key> keys)
        ? new Wish.ToVote(ballot, held(keys))
        : message;
  }

  private List<Key> held(List<Key> keys) {
    return keys.stream().filter(key -> signer.logOf(key) != null).distinct().toList();
  }

  private void forgetConnection(int node) {
    runs.get(node).noteConnectionEnded();
    rejoining.forget(seat(node));
    claims.forget(seat(node));
    replies.removeIf(delivery -> delivery.node() == node);
  }

  private boolean isUntrusted(Key key) {
    return signer.logOf(key) instanceof SigningLog log && !log.trusted();
  }

  private Keys keysFor(Seat seat, Set<Key> leftOut) {
    List<Keys.Trust> keys =
        signer.logs().stream()
            .filter(log -> !leftOut.contains(log.key()))
            .map(log -> new Keys.Trust(log.key(), log.trusted()))
            .toList();
    return new Keys(signer.genesisHash(), runOf(seat).value(), keys);
  }

  private Stream<Seat> present() {
    return attendance.seats().stream().filter(Seat::isPresent);
  }

  private Seat seat(int node) {
    return attendance.seats().get(node);
  }
}
