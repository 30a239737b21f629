package kestrel.pair.signer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.ClaimMessage.Admitted;
import kestrel.protocol.pair.ClaimMessage.Counted;
import kestrel.protocol.pair.ClaimMessage.Draw;
import kestrel.protocol.pair.ClaimMessage.Drawn;
import kestrel.protocol.pair.ClaimMessage.Overtaken;
import kestrel.protocol.pair.ClaimMessage.Read;
import kestrel.protocol.pair.ClaimMessage.Terms;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.BoundedMap;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import org.jspecify.annotations.Nullable;

/**
 * Makes and recognises claims for the nodes, which must not have the secret (G13). Each node judges
 * the chain itself. Their claims are hidden from each other, since they share one log.
 */
final class ClaimDesk {
  private static final int LEASE_UNITS = 6;
  private static final int RUNS_KEPT = 4096;

  /** Of each log, besides those that a node has met in a block. */
  private static final int CLAIMS_TOLD = 64;

  /** Of all the logs, so that Terms fits in a message. */
  private static final int MAX_CLAIMS_TOLD = 100_000;

  private static final BinaryOperator<Claim> GREATER = BinaryOperator.maxBy(Claim.ORDER);

  private record Admission(Claim claim, long atMillis, long finalizedSlot) {}

  /** All that goes with one start of a node. */
  private static final class Session {
    final long run;

    /** That of the node's F at this start. It reads every block above. */
    final long firstSlot;

    /** Each log's term at this start, until it falls. Every claim of this run is drawn after it. */
    final Map<Key, Claim> firstTerms = new HashMap<>();

    final Map<Key, Draw> draws = new TreeMap<>();
    final Map<Key, Admission> admissions = new HashMap<>();

    /** The keys that have come in this start, and have drawn no claim since (G14). */
    final Set<Key> undrawn = new HashSet<>();

    /** For each key, the greatest claim that has been drawn, even before the key last came. */
    final Map<Key, Claim> greatestDrawn = new HashMap<>();

    /** For each key that has come, that claim as it was then. Blocks may have echoed it since. */
    final Map<Key, Claim> stale = new HashMap<>();

    /** The admissions that may yet become the log's term on this node's word. */
    final Map<Key, Claim> unsaved = new TreeMap<>();

    final List<ClaimMessage> replies = new ArrayList<>();
    @Nullable Terms told;

    /** The partner's, when Terms was last worked out. */
    long partnersSlot;

    Session(long run, long firstSlot) {
      this.run = run;
      this.firstSlot = firstSlot;
    }
  }

  /** The keys of which a claim has been drawn in the signer's present run. */
  final Set<Key> drawn = new HashSet<>();

  final KeysInUse inUse;

  private final ChainParams params;
  private final Signer signer;
  private final Map<Key, ClaimSecret> secrets;
  private final RandomGenerator random;
  private final Attendance attendance;
  private final boolean failsOver;
  private final Map<Seat, Session> sessions = new HashMap<>();
  private final Set<Long> ownRuns = BoundedMap.newSet(RUNS_KEPT);
  private final List<SigningRequest> orders = new ArrayList<>();

  /** By seat, the greatest claim that has admitted each key there, in this process. */
  private final List<Map<Key, Claim>> terms = List.of(new HashMap<>(), new HashMap<>());

  /** The claims of other processes that a node has shown: the greatest of each run, ascending. */
  private final Map<Key, List<Claim>> strangers = new HashMap<>();

  /** The keys whose logs nothing but such a claim speaks against (S15.1). */
  private final Set<Key> mayRegainTrust = new TreeSet<>();

  /** The greatest of those claims that a node has finalized. */
  private final Map<Key, Claim> overtakers = new HashMap<>();

  /** G14: those that came after this process began, and so may have had another holder. */
  private final Set<Key> come = new HashSet<>();

  /** Terms has every key, and is too dear to work out on the way to each vote. */
  private boolean mayHaveChanged;

  private boolean isLaunch;

  ClaimDesk(
      ChainParams params,
      Signer signer,
      Attendance attendance,
      boolean failsOver,
      RandomGenerator random) {
    this.params = params;
    this.signer = signer;
    this.secrets = signer.claimSecrets();
    this.attendance = attendance;
    this.failsOver = failsOver;
    this.random = random;
    this.inUse = new KeysInUse(params.unitMillis());
  }

  void noteLaunch() {
    isLaunch = true;
  }

  /** G14. */
  void follow(KeyChange.Result change) {
    change.gone().forEach(this::forget);
    change.come().forEach(this::forget);
    secrets.putAll(signer.claimSecrets(change.come()));
    come.addAll(change.come());
    sessions.values().forEach(session -> session.undrawn.addAll(change.come()));
    mayHaveChanged = true;
  }

  private void forget(Key key) {
    for (Session session : sessions.values()) {
      Stream.of(session.firstTerms, session.draws, session.admissions, session.unsaved)
          .forEach(by -> by.remove(key));
      session.undrawn.remove(key);
      session.stale.put(key, session.greatestDrawn.getOrDefault(key, Claim.ZERO));
    }
    Stream.of(secrets, strangers, overtakers).forEach(by -> by.remove(key));
    terms.forEach(by -> by.remove(key));
    mayRegainTrust.remove(key);
    come.remove(key);
    inUse.noteTrusted(key);
    drawn.remove(key);
  }

  /** G14: what a node says of a key before that was said of an earlier time that it was here. */
  boolean mayHaveAdmitted(Seat seat, Key key) {
    return !(sessions.get(seat) instanceof Session session && session.undrawn.contains(key));
  }

  boolean hasAdmitted(Seat seat, Key key) {
    return sessions.get(seat) instanceof Session session && session.admissions.containsKey(key);
  }

  /** The claim by which the node says that it was admitted, if no earlier block can echo that. */
  @Nullable Claim freshAdmission(Seat seat, Key key) {
    return sessions.get(seat) instanceof Session session
            && session.admissions.get(key) instanceof Admission admission
            && admission.claim.isGreaterThan(session.stale.getOrDefault(key, Claim.ZERO))
        ? admission.claim
        : null;
  }

  /** Whether the node would tell of a standby's claim in any block above that slot. */
  boolean readsAllAbove(Seat seat, long slot) {
    return sessions.get(seat) instanceof Session session && session.firstSlot <= slot;
  }

  boolean isAnotherProcesses(Key key, Claim claim) {
    return !ownRuns.contains(claim.run()) && isClaim(key, claim);
  }

  void start(Seat seat) {
    if (!sessions.containsKey(seat)) {
      long run = random.nextLong() >>> Short.SIZE;
      ownRuns.add(run);
      Session session = new Session(run, seat.finalizedSlot());
      signer.logs().forEach(log -> session.firstTerms.put(log.key(), log.term().claim()));
      sessions.put(seat, session);
      mayHaveChanged = true;
    }
  }

  /** The run or the node's connection has ended. */
  void forget(Seat seat) {
    sessions.remove(seat);
  }

  /** What only a signer may say is ignored, and so is a key that it does not hold. */
  void receive(Seat seat, ClaimMessage message, long nowMillis) {
    if (!(sessions.get(seat) instanceof Session session)) {
      return;
    }
    switch (message) {
      case Draw draw when secrets.containsKey(draw.key()) -> session.draws.put(draw.key(), draw);
      case Read(long id, List<Challenge> values) ->
          session.replies.add(new Counted(id, read(values, seat, session.run)));
      case Admitted(Key key, Claim claim)
          when claim.run() == session.run && isClaim(key, claim) && mayHaveAdmitted(seat, key) -> {
        session.admissions.put(key, new Admission(claim, nowMillis, seat.finalizedSlot()));
        terms.get(seat.index).merge(key, claim, GREATER);
        session.unsaved.put(key, claim);
        lowerTermIfLeft(seat, key);
        raiseTerm(seat, key);
      }
      default -> {}
    }
  }

  /** Says whether the log must lose its trust. Each claim does that once, whoever repeats it. */
  boolean takeOvertaken(Seat seat, Overtaken word) {
    Key key = word.key();
    Claim claim = word.claim();
    boolean isNews =
        isAnotherProcesses(key, claim)
            && termOf(seat, key).isOvertakenBy(claim)
            && claim.isGreaterThan(overtakers.getOrDefault(key, Claim.ZERO));
    if (isNews) {
      overtakers.put(key, claim);
      noteStranger(key, claim);
      if (requireNonNull(signer.logOf(key)).trusted()) {
        mayRegainTrust.add(key);
      }
    }
    return isNews;
  }

  /** A vote shows that another process has used the key, whatever is withdrawn. */
  void noteLackedVote(Key key) {
    isLaunch = false;
    mayRegainTrust.remove(key);
  }

  /** Gives, once, the trust that was lost to claims which have all been withdrawn. */
  List<SigningRequest> takeRegainedTrust() {
    List<SigningRequest> regained = new ArrayList<>();
    for (Key key : List.copyOf(mayRegainTrust)) {
      Term term = requireNonNull(signer.logOf(key)).term();
      if (requireNonNull(signer.logOf(key)).trusted()) {
        mayRegainTrust.remove(key);
      } else if (term.knows(requireNonNull(overtakers.get(key)))
          && strangersOf(key).noneMatch(term::isOvertakenBy)) {
        mayRegainTrust.remove(key);
        regained.add(new SigningRequest.Trust(key, Position.ZERO, 0));
      }
    }
    return regained;
  }

  private void noteStranger(Key key, Claim claim) {
    mayHaveChanged = true;
    strangers.put(
        key, Claim.greatestOfEachRun(Stream.concat(strangersOf(key), Stream.of(claim)).toList()));
  }

  private Stream<Claim> strangersOf(Key key) {
    return strangers.getOrDefault(key, List.of()).stream();
  }

  /** Logs what is due, and only then gives what rests on it. */
  List<Delivery> finish(long nowMillis) throws SignerException {
    for (Seat seat : attendance.seats()) {
      if (sessions.get(seat) instanceof Session session && !session.draws.isEmpty()) {
        answerDraws(seat, session, nowMillis);
      }
    }
    mayHaveChanged |= !orders.isEmpty();
    signer.carryOut(orders);
    orders.clear();

    List<Delivery> deliveries = new ArrayList<>();
    for (Seat seat : attendance.seats()) {
      if (sessions.get(seat) instanceof Session session) {
        long partnersSlot = partnerOf(seat).finalizedSlot();
        if ((mayHaveChanged || partnersSlot != session.partnersSlot)
            && termsFor(seat, session) instanceof Terms latest
            && !latest.equals(session.told)) {
          session.told = latest;
          deliveries.add(new Delivery(seat.index, latest));
        }
        session.partnersSlot = partnersSlot;
        session.replies.forEach(reply -> deliveries.add(new Delivery(seat.index, reply)));
        session.replies.clear();
      }
    }
    mayHaveChanged = false;
    return deliveries;
  }

  private void answerDraws(Seat seat, Session session, long nowMillis) {
    List<Draw> due =
        session.draws.values().stream()
            .filter(draw ->
                draw.withdraw()
                    || inUse.mayBeClaimed(draw.key(), seat, isReplaced(draw.key()), nowMillis))
            .toList();
    if (!due.isEmpty() && seat.draws.take(nowMillis)) {
      for (Draw draw : due) {
        session.replies.add(draw(draw, session));
        session.draws.remove(draw.key());
        session.undrawn.remove(draw.key());
      }
    }
  }

  private boolean isReplaced(Key key) {
    return overtakers.containsKey(key) && terms.stream().anyMatch(own -> own.containsKey(key));
  }

  private Drawn draw(Draw draw, Session session) {
    ClaimSecret secret = requireNonNull(secrets.get(draw.key()));
    Claim claim = secret.claim(draw.base(), session.run);
    if (draw.withdraw()) {
      return new Drawn(draw.key(), secret.withdrawalOf(claim), true);
    }
    drawn.add(draw.key());
    session.greatestDrawn.merge(draw.key(), claim, GREATER);
    orders.add(new SigningRequest.LogClaim(draw.key(), claim));
    return new Drawn(draw.key(), claim.toChallenge(), false);
  }

  private List<Counted.OfKey> read(List<Challenge> values, Seat reader, long readersRun) {
    List<Counted.OfKey> counted = new ArrayList<>();
    for (Challenge value : values) {
      Claim claim = Claim.of(value);
      boolean isStrangers = !ownRuns.contains(claim.run());
      if (isStrangers || claim.run() == readersRun) {
        secrets.forEach((key, secret) -> {
          if (isClaim(key, claim)) {
            counted.add(new Counted.OfKey(key, claim));
            reader.noteHeight(claim.base() + 1);
            if (isStrangers) {
              noteStranger(key, claim);
            }
          } else if (secret.withdrawnBy(value) instanceof Claim withdrawn) {
            orders.add(new SigningRequest.LogClaim(key, withdrawn));
          }
        });
      }
    }
    return counted;
  }

  private boolean isClaim(Key key, Claim claim) {
    return secrets.get(key) instanceof ClaimSecret secret
        && secret.claim(claim.base(), claim.run()).equals(claim);
  }

  /** The node's partner may never be admitted, and the chain has reached this number. */
  void raiseTermsAlone(Seat seat, long borneOutNumber) {
    Seat partner = partnerOf(seat);
    Set<Key> partners =
        partner.isPresent() && sessions.get(partner) instanceof Session its
            ? its.admissions.keySet()
            : Set.of();
    if (sessions.get(seat) instanceof Session session) {
      session.unsaved.keySet().removeAll(partners);
      session.unsaved.forEach((key, claim) -> {
        if (claim.base() <= borneOutNumber) {
          orders.add(new SigningRequest.BeginTerm(key, claim));
        }
      });
      session.unsaved.values().removeIf(claim -> claim.base() <= borneOutNumber);
    }
  }

  /** A term that is too high would hide every standby, so it takes two. */
  private void raiseTerm(Seat seat, Key key) {
    Claim agreed =
        witnesses(seat).stream().map(each -> termAt(each, key)).min(Claim.ORDER).orElseThrow();
    orders.add(new SigningRequest.BeginTerm(key, agreed));
  }

  /** So would one whose block was given up. The log has kept none of the claims below it. */
  private void lowerTermIfLeft(Seat seat, Key key) {
    Map<Seat, Claim> lower = new HashMap<>();
    for (Seat witness : witnesses(seat)) {
      if (!(sessions.get(witness) instanceof Session session
          && session.admissions.get(key) instanceof Admission admission
          && admission.claim.base() + Claim.window(params)
              <= session.firstTerms.getOrDefault(key, Claim.ZERO).base())) {
        return;
      }
      lower.put(witness, admission.claim);
    }
    sessions.values().forEach(session -> session.firstTerms.remove(key));
    terms.forEach(by -> by.remove(key));
    overtakers.remove(key);
    mayRegainTrust.remove(key);
    orders.add(new SigningRequest.LowerTerm(key, Collections.min(lower.values(), Claim.ORDER)));
    lower.forEach((witness, claim) -> {
      terms.get(witness.index).put(key, claim);
      orders.add(new SigningRequest.LogClaim(key, claim));
    });
  }

  /** The nodes whose word it takes to change a term: this one, and in a true pair its partner. */
  private List<Seat> witnesses(Seat seat) {
    return failsOver || seat.equals(attendance.chosen()) ? List.of(seat) : attendance.seats();
  }

  /** The greatest claim by which that node has said that the key was admitted. */
  Claim termAt(Seat seat, Key key) {
    return terms.get(seat.index).getOrDefault(key, Claim.ZERO);
  }

  /** Its partner's word does not count, or a liar could hide a standby from it. */
  private Term termOf(Seat seat, Key key) {
    return requireNonNull(signer.logOf(key)).term().raisedTo(termAt(seat, key));
  }

  /** A node takes any claim that it meets, and is not told of, for another machine's. */
  private Term shortened(Term term, Key key) {
    if (term.later().size() <= CLAIMS_TOLD) {
      return term;
    }
    Set<Long> shownRuns = strangersOf(key).map(Claim::run).collect(toSet());
    List<Claim> falling = term.later().reversed();
    return new Term(
        term.claim(),
        Stream.concat(
                falling.stream().filter(claim -> shownRuns.contains(claim.run())),
                falling.stream().limit(CLAIMS_TOLD))
            .distinct()
            .limit(Math.max(CLAIMS_TOLD, MAX_CLAIMS_TOLD / secrets.size()))
            .toList());
  }

  private Terms termsFor(Seat seat, Session session) {
    List<Terms.OfKey> keys = new ArrayList<>();
    for (SigningLog log : signer.logs()) {
      Term told = shortened(termOf(seat, log.key()), log.key());
      Claim covered =
          session.admissions.get(log.key()) instanceof Admission own
                  && (isFirstHolder(session, log.key())
                      || isCovered(own, partnerOf(seat), log.key()))
              ? own.claim
              : Claim.ZERO;
      keys.add(new Terms.OfKey(log.key(), told, covered));
    }
    return new Terms(session.run, keys);
  }

  /** No process came before a launch, and the node has met none since. */
  private boolean isFirstHolder(Session session, Key key) {
    return isLaunch && session.firstSlot == 0 && !come.contains(key) && !strangers.containsKey(key);
  }

  /** The partner has read every block since its own wait began, and found no other holder. */
  private boolean isCovered(Admission own, Seat partner, Key key) {
    return sessions.get(partner) instanceof Session session
        && session.admissions.get(key) instanceof Admission earlier
        && strangersOf(key).allMatch(earlier.claim::isGreaterThan)
        && own.atMillis - earlier.atMillis >= LEASE_UNITS * params.unitMillis()
        && own.finalizedSlot - earlier.finalizedSlot >= params.slotsIn(LEASE_UNITS)
        && partner.finalizedSlot() >= own.finalizedSlot;
  }

  private Seat partnerOf(Seat seat) {
    return attendance.partnerOf(seat);
  }
}
