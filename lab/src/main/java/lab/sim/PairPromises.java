package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.consensus.Consensus;
import kestrel.pair.signer.Delivery;
import kestrel.pair.signer.SignerStatus;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import lab.sim.PairPlan.Shape;

/** Watches one signer, and throws a {@link Violation} when it breaks a promise of a pair's. */
final class PairPromises {
  private static final int UNHEARD_RISES = 16;

  private final World world;
  private final SimulatedSigner signer;

  /** By seat, the blocks that each node has refused since it last connected. */
  private final List<Set<Hash>> refused = List.of(new HashSet<>(), new HashSet<>());

  /** A vote that is here already is only being repeated. */
  private final Set<Vote> letOut = new HashSet<>();

  /** By seat, the ids of all that each node has wished for or consented to. */
  private final List<Set<Hash>> agreed = List.of(new HashSet<>(), new HashSet<>());

  /** By seat, the ids on which each node's last word was a refusal. */
  private final List<Set<Hash>> lastRefused = List.of(new HashSet<>(), new HashSet<>());

  private final Map<Hash, Wish> partnersWishes = new HashMap<>();

  /** The blocks that each life of a node has refused. */
  private final Map<SimulatedNode, Set<Hash>> rejected = new HashMap<>();

  /** By seat, the bans that each node was last told. */
  private final List<Set<Hash>> bans = List.of(new HashSet<>(), new HashSet<>());

  /** By seat, the furthest position that each node had saved when it sent Rejoined. */
  private final Position[] rejoinedAt = {Position.ZERO, Position.ZERO};

  /** By seat, the furthest position that each node had reached while nobody heard it (G8). */
  private final Position[] followedTo = {Position.ZERO, Position.ZERO};

  /** By seat, each node's last F's slot, and how often that has risen since it sent Rejoined. */
  private final long[] finalizedSlots = new long[2];

  private final int[] risesUnheard = new int[2];

  /** The signer's run, before which no rise counts. */
  private Challenge run = Challenge.NONE;

  /** As they were before the signer's step. */
  private final Map<Key, SigningLog> logs = new HashMap<>();

  /** Of the messages that a node is reading now. */
  private final Set<Hash> arrivingWishes = new HashSet<>();

  private Set<Hash> arrivingBans = Set.of();
  private List<Integer> mustStayPresent = List.of();
  private long wishedMillis = Long.MIN_VALUE;
  private Position lastVoted = Position.ZERO;

  PairPromises(World world, SimulatedSigner signer) {
    this.world = world;
    this.signer = signer;
  }

  /** The position of the last vote that was signed anew. */
  Position lastVoted() {
    return lastVoted;
  }

  boolean hasWishedSince(long millis) {
    return wishedMillis >= millis;
  }

  void mustStayPresent(List<Integer> seats) {
    mustStayPresent = seats;
  }

  /** G11: bans end with the signer's process, and with the return of the node that refused. */
  void forgetBansOf(int seat) {
    refused.get(seat).clear();
  }

  /** G14: these keys have been added to the running signer. */
  void came(List<SigningLog> added) {
    added.forEach(log -> logs.put(log.key(), log));
  }

  void started(List<SigningLog> opened) {
    forgetBansOf(0);
    forgetBansOf(1);
    opened.forEach(log -> logs.put(log.key(), log));
  }

  void told(int seat, SignerMessage message) {
    switch (message) {
      case Pair pair -> {
        bans.get(seat).retainAll(pair.bans());
        arrivingBans = Set.copyOf(pair.bans());
      }
      case Wish wish -> {
        partnersWishes.put(wish.id(), wish);
        arrivingWishes.add(wish.id());
      }
      default -> {}
    }
  }

  /**
   * An engine first does what is due by its clock. So until here a new ban binds only its answers
   * to the wishes that came with that ban.
   */
  void hasRead(int seat) {
    bans.get(seat).addAll(arrivingBans);
    arrivingBans = Set.of();
    arrivingWishes.clear();
  }

  /** What a node's engine says, before any bug has twisted it. */
  void saying(int seat, SignerMessage message) {
    Machine node = signer.nodes.get(seat);
    requireSaved(node, message);
    switch (message) {
      case Wish wish -> {
        wishedMillis = wish.isKeyless() ? wishedMillis : world.agenda.now();
        requireShunsRefused(seat, wish, Set.of());
      }
      case Answer(Hash id, Reply.Consent _) ->
          requireShunsRefused(
              seat,
              requireNonNull(partnersWishes.get(id)),
              arrivingWishes.contains(id) ? arrivingBans : Set.of());
      case Answer(_, Reply.Refusal(Hash block, _)) ->
          rejected.computeIfAbsent(requireNonNull(node.process), _ -> new HashSet<>()).add(block);
      case Rejoined _ -> {
        risesUnheard[seat] = 0;
        rejoinedAt[seat] =
            later(rejoinedAt[seat], requireNonNull(node.rounds().rounds()).position());
      }
      case Progress progress -> {
        risesUnheard[seat] += progress.finalizedSlot() > finalizedSlots[seat] ? 1 : 0;
        finalizedSlots[seat] = progress.finalizedSlot();
        if (risesUnheard[seat] >= UNHEARD_RISES) {
          followedTo[seat] = later(followedTo[seat], progress.position());
        }
      }
      default -> {}
    }
  }

  private void beginRun(Challenge next) {
    run = next;
    Arrays.fill(followedTo, Position.ZERO);
    Arrays.fill(finalizedSlots, 0);
    Arrays.fill(risesUnheard, 0);
  }

  private static Position later(Position one, Position other) {
    return one.isAfter(other) ? one : other;
  }

  /** G3.1 and G4. The signer knows no ancestry, so a refusal reaches further only by the nodes. */
  private void requireShunsRefused(int seat, Wish wish, Set<Hash> newBans) {
    SimulatedNode node = requireNonNull(signer.nodes.get(seat).process);
    Consensus consensus = node.engine.consensus();
    Set<Hash> own = rejected.getOrDefault(node, Set.of());
    for (Header at = consensus.findHeader(wish.base().hash());
        at != null && at.number() > consensus.checkpoint().header().number();
        at = consensus.findHeader(at.parentHash())) {
      Promises.require(
          !bans.get(seat).contains(at.hash())
              && !newBans.contains(at.hash())
              && !own.contains(at.hash()),
          "nothing above a refused block gets a vote",
          node.machine,
          wish);
    }
  }

  /** The rounds are saved before a wish, and before the floors rise (S3.2). */
  private static void requireSaved(Machine node, SignerMessage message) {
    SavedRounds saved = node.rounds().rounds();
    boolean isKept =
        switch (message) {
          case Wish.ToVote(Ballot ballot, List<Key> keys) when !keys.isEmpty() ->
              saved != null
                  && !ballot.position().isAfter(saved.position())
                  && node.rounds().covers(ballot.target());
          case Rejoined _ -> saved != null;
          default -> true;
        };
    Promises.require(isKept, "durable before sent", node, message);
  }

  void heard(int seat, SignerMessage message) {
    switch (message) {
      case Voted(Vote elsewhere) -> letOut.add(elsewhere);
      case Wish wish -> agree(seat, wish.id());
      case Answer(Hash id, Reply.Consent _) -> agree(seat, id);
      case Answer(Hash id, Reply.Refusal _) -> lastRefused.get(seat).add(id);
      default -> {}
    }
  }

  private void agree(int seat, Hash id) {
    agreed.get(seat).add(id);
    lastRefused.get(seat).remove(id);
  }

  void finishStep(List<Delivery> deliveries, SignerStatus status, List<SigningLog> after) {
    for (int seat : mustStayPresent) {
      Promises.require(
          status.nodes().get(seat).present(),
          "only a late node is absent",
          signer,
          signer.nodes.get(seat));
    }

    Map<Key, SigningLog> before = Map.copyOf(logs);
    for (SigningLog log : after) {
      logs.put(log.key(), log);
      if (log.trusted() && !requireNonNull(before.get(log.key())).trusted()) {
        requireFloorIsSaved(requireNonNull(before.get(log.key())), log, status);
      }
    }
    for (Delivery delivery : deliveries) {
      switch (delivery.message()) {
        case Keys keys when !keys.run().equals(run) -> beginRun(keys.run());
        case Voted(Vote vote) when letOut.add(vote) ->
            voted(
                vote,
                status,
                requireNonNull(before.get(vote.voter())).votes().contains(vote.ballot()));
        case Sealed(Header header) -> sealed(header, status);
        case Signed(long id, var signature) when id == Madness.FORBIDDEN_ID ->
            Promises.require(signature == null, "no vote without the log", signer, delivery);
        default -> {}
      }
    }
    for (Delivery delivery : deliveries) {
      if (delivery.message() instanceof Answer(Hash id, Reply.Refusal(Hash block, _))) {
        if (lastRefused.get(1 - delivery.node()).contains(id)) {
          agreed.get(1 - delivery.node()).remove(id);
        }
        if (!block.equals(id)) {
          refused.get(1 - delivery.node()).add(block);
        }
      }
    }
  }

  /** S14 and G8. A vote in the same step raises the floor too. */
  private void requireFloorIsSaved(SigningLog before, SigningLog now, SignerStatus status) {
    Position floor = now.floor();
    boolean isByRejoining =
        floor.isAfter(before.floor())
            && now.votes().stream()
                .noneMatch(vote -> SigningLog.floorUnder(vote.position()).equals(floor));
    for (int seat = 0; isByRejoining && seat < status.nodes().size(); seat++) {
      boolean hasPartnerSaved = rejoinedAt[1 - seat].isAfter(floor) || isLiar(1 - seat);
      boolean leavesItToPartner = signer.shape == Shape.FAILOVER || followedTo[seat].isAfter(floor);
      Promises.require(
          rejoinedAt[seat].isAfter(floor)
              || (leavesItToPartner && hasPartnerSaved)
              || !status.nodes().get(seat).present()
              || isLiar(seat),
          "a key is barred only from rounds that are over",
          signer.nodes.get(seat),
          now);
    }
  }

  private boolean isLiar(int seat) {
    return seat == 1 && (signer.shape == Shape.LYING || signer.shape == Shape.MAD);
  }

  /**
   * A node that connects is told of votes that an earlier process logged, and did not live to send.
   */
  private void voted(Vote vote, SignerStatus status, boolean isOld) {
    world.count("votes of signers");
    Ballot ballot = vote.ballot();
    lastVoted = ballot.position();
    boolean hasSetEnded = world.promises.set(ballot.position().setId() + 1) != null;
    Promises.require(
        hasSetEnded || !Madness.isFar(ballot.position()), "no lie locks the key", signer, vote);
    world.promises.voted(signer, vote);
    Wish wish = new Wish.ToVote(ballot, List.of(vote.voter()));
    if (isOld) {
      boolean wasWished = agreed.stream().anyMatch(ids -> ids.contains(wish.id()));
      boolean isFromMirror =
          world.sharedMirrors.contains(signer.mirror)
              && world.termPromises.hasSingleNodeCast(vote.voter(), ballot);
      Promises.require(
          wasWished || isFromMirror, "only what was wished is in the log", signer, vote);
    } else {
      requireTrusted(vote.voter());
      requireAgreed(wish, status);
    }
  }

  private void sealed(Header header, SignerStatus status) {
    Key author = signer.keys().stream().filter(header::isSealedBy).findFirst().orElseThrow();
    world.promises.sealed(signer, author, header.unsealed());
    requireTrusted(author);
    requireAgreed(
        new Wish.ToSeal(author, new Block(Wish.ToSeal.draftOf(header.unsealed()), Body.EMPTY)),
        status);
  }

  private void requireTrusted(Key key) {
    boolean isTrusted = requireNonNull(logs.get(key)).trusted();
    Promises.require(isTrusted, "an untrusted log signs nothing", signer, key);
  }

  /** A banned block may be voted for once others have finalized it. */
  private void requireAgreed(Wish signed, SignerStatus status) {
    if (signer.shape == Shape.FAILOVER) {
      return;
    }
    BlockId base = signed.base();
    List<Header> chain = world.promises.chain();
    boolean isFinal =
        base.number() < chain.size() && chain.get((int) base.number()).id().equals(base);
    for (int seat = 0; seat < status.nodes().size(); seat++) {
      boolean hasAgreed = agreed.get(seat).contains(signed.id());
      Promises.require(
          hasAgreed || !status.nodes().get(seat).present(),
          "a present node has consented",
          signer,
          signed);
      Promises.require(
          hasAgreed
              || isFinal
              || signer.shape == Shape.MAD
              || !refused.get(seat).contains(base.hash()),
          "a refused block gets no vote",
          signer,
          signed);
    }
  }
}
