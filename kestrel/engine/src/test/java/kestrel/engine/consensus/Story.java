package kestrel.engine.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.StartState;
import kestrel.engine.api.VoteCause;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.OwnKeys;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Roll;
import org.jspecify.annotations.Nullable;

/**
 * One node and the members around it, for tests that read in order. Members are numbered by their
 * index. Effects are answered at once, unless the story has made the disk or the builder slow.
 */
final class Story {
  static final long SLOT = 6000;
  static final long T = SLOT / 6;
  static final ChainParams PARAMS = ChainParams.preset(1_000_000, SLOT);

  static final int LEASE_SLOTS = 6;

  /** S5: a key that resumes seals nothing for so long after a start. */
  static final long START_WAIT = LEASE_SLOTS * SLOT + 2000;

  private static final long FAR_ROUND = 1_000_000;

  final Header genesis;
  final ValidatorSet set;
  final List<Effect> effects = new ArrayList<>();
  final List<Vote> cast = new ArrayList<>();
  final List<Header> sealed = new ArrayList<>();
  final List<Heartbeat> beats = new ArrayList<>();
  final List<Word> words = new ArrayList<>();
  final List<Drop> drops = new ArrayList<>();
  final List<VoteCause> causes = new ArrayList<>();
  final Map<Hash, ValidatorSet> authorsAfter = new HashMap<>();
  Consensus node;

  /** The insides of the node, as the holder of its keys sees them. */
  @SuppressWarnings("NullAway.Init") // Making the node sets it.
  KeyHolder.Parts parts;

  private long startedMillis;
  long now = PARAMS.genesisMillis() - 3000;

  private final Map<Key, SigningKey> secrets = new HashMap<>();
  private final Map<Key, SigningLog> logs = new TreeMap<>();
  private final Map<Hash, Boolean> verdicts = new HashMap<>();
  private final Deque<Effect> unanswered = new ArrayDeque<>();
  private final List<Challenge> echoedOnce = new ArrayList<>();
  private final EngineLimits limits;
  private Predicate<Effect> slow = _ -> false;
  private @Nullable SavedRounds saved;
  private Function<KeyHolder.Parts, KeyHolder> holder = OwnKeys::new;
  private int blocksMade;
  private final List<ClaimMessage> questions = new ArrayList<>();

  /** The node has joined or pruned past the blocks below it. */
  long oldestHeader;

  private @Nullable PlayedSigner signer;
  private long signerConnection;
  private Challenge challenge = Challenge.NONE;
  private List<Challenge> echo = List.of();

  /** A node that starts before genesis with these members' keys. */
  Story(int members, int... own) {
    this(EngineLimits.NODE, members, own);
  }

  Story(EngineLimits limits, int members, int... own) {
    this(limits, null, members, own);
  }

  Story(EngineLimits limits, ChainParams.@Nullable Timings timings, int members, int... own) {
    List<Key> keys = new ArrayList<>();
    for (int i = 0; i < members; i++) {
      SigningKey secret =
          SigningKey.fromSeed(Hash.of(new ScaleWriter().u32(i).toBytes()).toBytes());
      secrets.put(secret.key(), secret);
      keys.add(secret.key());
    }
    this.limits = limits;
    set = new ValidatorSet(keys);
    genesis = Header.genesis(PARAMS.with(timings), set, Hash.ZERO);
    authorsAfter.put(genesis.hash(), set);
    Arrays.stream(own)
        .mapToObj(set::member)
        .forEach(key -> logs.put(key, SigningLog.empty(key, true)));
    start(StartState.atGenesis(genesis, List.copyOf(logs.values()), claimSecrets(), now));
    node.admitLaunchedKeys();
    settle();
  }

  /** It starts in this slot. As on a real node, its key has yet to be admitted. */
  static Story launched(long seed, long slot) {
    Story story = new Story(4, 0);
    story.now = PARAMS.slotStartMillis(slot);
    story.start(
        new StartState(
            story.genesis,
            Checkpoint.genesis(story.genesis),
            FinalityProof.GENESIS,
            null,
            List.copyOf(story.logs.values()),
            story.claimSecrets(),
            story.now,
            new Challenge(7, seed),
            true));
    return story;
  }

  /** Keeps F, the logs and what was persisted. The members are within earshot. */
  void restart() {
    restartUnheard();
    hearMembers();
  }

  void restartUnheard() {
    List<SigningLog> kept = List.copyOf(logs.values());
    start(
        new StartState(
            genesis,
            node.checkpoint(),
            node.allHeldRounds().proof(),
            saved,
            kept,
            claimSecrets(),
            now,
            newChallenge(),
            false));
    effects(Effect.KeepHighSlot.class).forEach(keep -> node.restore(keep.high()));
    effects(Effect.Persist.class).forEach(persist -> persist.headers().forEach(this::give));
    settle();
  }

  /** Keeps the logs and what was saved with them. */
  void restartWithoutChain() {
    restartFromGenesis(saved);
    effects(Effect.Persist.class).forEach(persist -> persist.headers().forEach(this::give));
    settle();
  }

  /** Keeps only the logs, and these rounds. */
  void restartFromGenesis(@Nullable SavedRounds rounds) {
    start(
        new StartState(
            genesis,
            Checkpoint.genesis(genesis),
            FinalityProof.GENESIS,
            rounds,
            List.copyOf(logs.values()),
            claimSecrets(),
            now,
            newChallenge(),
            false));
    settle();
    hearMembers();
  }

  /** S11.1: the running node is given this member's key. Gives the key's challenge. */
  Challenge bring(int member, SigningLog log) {
    Challenge own = new Challenge(5, ++blocksMade);
    logs.put(set.member(member), log);
    node.wantKeyChange();
    settle();
    node.keysChanged(
        new Event.KeysChanged(List.of(), List.of(log), claimSecrets(), own, List.of()));
    settle();
    return own;
  }

  /** S13.2: votes of a far round, which end nothing, show that the other members can be heard. */
  void hearMembers() {
    int[] others =
        IntStream.range(0, set.size()).filter(i -> !logs.containsKey(set.member(i))).toArray();
    if (!logs.isEmpty()) {
      send(votes(VoteKind.PASSED_PREVOTE, FAR_ROUND, genesis, others));
    }
  }

  /** S5: member 0's next slot in which it may seal, if it has just restarted and hears a quorum. */
  long ownSlotAfterWait() {
    long waitedSlot = Math.max(PARAMS.slotAt(startedMillis + START_WAIT), node.head().slot() + LEASE_SLOTS);
    return slotWhere(0, 0, Math.max(node.clock().slot(), waitedSlot));
  }

  /** A signer holds this member's key from now on. */
  void restartBehindSigner(
      int member, Function<Key, Function<KeyHolder.Parts, KeyHolder>> holderFor) {
    holder = holderFor.apply(strangers().member(0));
    signer = new PlayedSigner(this, member);
    restart();
    connectToSigner(member);
    echo = List.of(node.freshness().challenge());
  }

  PlayedSigner signer() {
    return requireNonNull(signer);
  }

  /** Members 1 to 3 finalize a block in each slot, until the node's key is voting. */
  void workUntilVoting() {
    for (int slot = 0; slot < 8 && !isVoting(); slot++) {
      finalizeNextSlot();
    }
    assertThat(isVoting()).isTrue();
  }

  /** Members 1 to 3 finalize a block in each of so many slots. */
  List<Header> work(int slots) {
    return Stream.generate(this::finalizeNextSlot).limit(slots).toList();
  }

  /** Nothing comes for so many slots, but these members' heartbeats. */
  void idle(int slots, int... beating) {
    for (int step = 0; step < 6 * slots; step++) {
      at(now + T);
      beat(beating);
    }
  }

  /** A new connection, to the same run of the signer. */
  void connectToSigner(int member) {
    signerConnection++;
    var trust = new SignerMessage.Keys.Trust(set.member(member), true);
    fromSigner(new SignerMessage.Keys(genesis.hash(), new Challenge(4, 4), List.of(trust)));
  }

  void fromSigner(SignerMessage message) {
    node.arrived(node.showHolder(new Event.FromSigner(signerConnection, List.of(message))));
    settle();
  }

  <T> List<T> toSigner(Class<T> kind) {
    return effects(Effect.TellSigner.class).stream()
        .map(Effect.TellSigner::message)
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  /** C5: from genesis again, with no keys. */
  void startAsScriptedNode() {
    node = Consensus.forScripts(StartState.atGenesis(genesis, List.of(), claimSecrets(), now));
  }

  private void start(StartState state) {
    startedMillis = now;
    node =
        new Consensus(
            state,
            limits,
            given -> {
              parts = given;
              return holder.apply(given);
            });
    node.explainTo(
        new Reasons() {
          @Override
          public void voting(Ballot ballot, VoteCause cause) {
            causes.add(cause);
          }

          @Override
          public void dropped(Drop reason, Object what) {
            drops.add(reason);
          }
        });
  }

  /** Every block made from now on echoes it. */
  private Challenge newChallenge() {
    challenge = new Challenge(2, challenge.low() + 1);
    echo = List.of(challenge);
    return challenge;
  }

  Map<Key, ClaimSecret> claimSecrets() {
    Map<Key, ClaimSecret> byKey = new HashMap<>();
    secrets.forEach((key, secret) -> byKey.put(key, ClaimSecret.of(secret::sign, genesis.hash())));
    return byKey;
  }

  /** The members are honest, so a block also echoes the claims that the node is making. */
  private List<Challenge> nextEcho() {
    List<Challenge> values =
        Stream.of(echo, node.unechoedClaims(), echoedOnce)
            .flatMap(List::stream)
            .distinct()
            .sorted()
            .toList();
    echoedOnce.clear();
    return values;
  }

  /** The next block echoes a claim that another process with member 0's key drew on F. */
  Claim claimElsewhere() {
    Claim claim = secretOf(0).claim(finalized().number(), 0xe15e);
    echoOnce(claim.toChallenge());
    return claim;
  }

  void echoOnce(Challenge value) {
    echoedOnce.add(value);
  }

  ClaimSecret secretOf(int member) {
    return requireNonNull(claimSecrets().get(set.member(member)));
  }

  KeyState keyState() {
    return node.keyStates().getFirst();
  }

  /** A second machine starts with member 0's key and this log, and has yet to fetch the chain. */
  Story secondMachine(SigningLog log) {
    Story second = new Story(set.size(), 0);
    second.logs.put(log.key(), log);
    second.now = now;
    second.blocksMade = 1 << 20;
    second.challenge = new Challenge(2, 1 << 20);
    second.restartFromGenesis(null);
    return second;
  }

  /** Makes headers heavy, by 16 bytes for each. */
  void echoFromNowOn(int challenges) {
    echo = IntStream.range(0, challenges).mapToObj(i -> new Challenge(3, i)).sorted().toList();
  }

  void setWallClockAhead(long millis) {
    node.wallClockMoved(millis);
    settle();
  }

  SigningLog logOf(int member) {
    return requireNonNull(logs.get(set.member(member)));
  }

  /** With their mirrors, to before they had signed anything. */
  void rollLogsBack() {
    logs.replaceAll((key, _) -> SigningLog.empty(key, true));
  }

  void loseLogs() {
    logs.replaceAll((key, _) -> SigningLog.empty(key, false));
  }

  void at(long millis) {
    now = millis;
    settle();
  }

  void atSlot(long slot) {
    at(PARAMS.slotStartMillis(slot));
  }

  /** A set of one key that is no member's. */
  ValidatorSet strangers() {
    return strangers(0);
  }

  ValidatorSet strangers(int which) {
    SigningKey secret = SigningKey.fromSeed(new Hash(0, 0, 0, which).toBytes());
    secrets.put(secret.key(), secret);
    return new ValidatorSet(List.of(secret.key()));
  }

  /** The first slot after this one in which the member has this rank. */
  long slotWhere(int member, int rank, long after) {
    long slot = after + 1;
    while (AuthorSchedule.authors(genesis, set, genesis, slot).indexOf(set.member(member))
        != rank) {
      slot++;
    }
    return slot;
  }

  Header block(Header parent, long slot, int rank, @Nullable ValidatorSet announcement) {
    ValidatorSet authors = requireNonNull(authorsAfter.get(parent.hash()));
    Hash root = new Hash(0, 0, 0, ++blocksMade);
    UnsealedHeader fields =
        new UnsealedHeader(
            parent.hash(),
            parent.number() + 1,
            root,
            root,
            slot,
            rank,
            nextEcho(),
            null,
            null,
            null,
            announcement,
            false);
    Header header = seal(AuthorSchedule.authors(genesis, authors, genesis, slot).get(rank), fields);
    authorsAfter.put(header.hash(), announcement == null ? authors : announcement);
    return header;
  }

  Header block(Header parent, long slot) {
    return block(parent, slot, 0, null);
  }

  /** In the next slot where the node's keys are not first, a valid block on the head arrives. */
  Header nextBlock() {
    long slot = Math.max(PARAMS.slotAt(now), node.head().slot()) + 1;
    while (logs.containsKey(AuthorSchedule.authors(genesis, set, genesis, slot).getFirst())) {
      slot++;
    }
    now = PARAMS.slotStartMillis(slot);
    if (node.keyStates().stream().anyMatch(key -> !key.voting())) {
      settle(); // It may have a claim to draw, for this block to echo.
    }
    return valid(block(node.head(), slot));
  }

  /** In the very next slot, another member's block on F arrives, and members 1 to 3 finalize it. */
  Header finalizeNextSlot() {
    long slot = Math.max(node.clock().slot(), finalized().slot()) + 1;
    int rank = slotWhere(0, 0, slot - 1) == slot ? 1 : 0;
    atSlot(slot);
    Header block =
        node.head().slot() == slot ? node.head() : valid(block(node.head(), slot, rank, null));
    at(now + 5 * T);
    finalizeBy(block, 1, 2, 3);
    return block;
  }

  /** So many valid blocks, one a slot, after the parent, which the list begins with. */
  List<Header> chainOn(Header parent, int length) {
    List<Header> chain = new ArrayList<>(List.of(parent));
    while (chain.size() <= length) {
      chain.add(valid(block(chain.getLast(), chain.getLast().slot() + 1)));
    }
    return chain;
  }

  Header valid(Header header) {
    return judged(header, true);
  }

  Header rejected(Header header) {
    return judged(header, false);
  }

  Header whole(Header header) {
    give(header);
    settle();
    return header;
  }

  boolean isFresh(Header header) {
    return requireNonNull(parts.tree().find(header.hash())).isFresh();
  }

  Header headerOnly(Header header) {
    node.header(header);
    settle();
    return header;
  }

  void prevote(Header target, int... members) {
    send(votes(VoteKind.PREVOTE, node.position().round(), target, members));
  }

  void precommit(Header target, int... members) {
    send(votes(VoteKind.PRECOMMIT, node.position().round(), target, members));
  }

  void finalizeBy(Header target, int... members) {
    prevote(target, members);
    precommit(target, members);
  }

  /** Members 1 to 3 vote for this block in that round. */
  void endRound(long round, Header target) {
    send(votes(VoteKind.PREVOTE, round, target, 1, 2, 3));
    send(votes(VoteKind.PRECOMMIT, round, target, 1, 2, 3));
  }

  /** The node is only told that they did. */
  void justify(long round, Header block) {
    List<Justification.Precommit> precommits =
        votes(VoteKind.PRECOMMIT, round, block, 1, 2, 3).stream()
            .map(Justification.Precommit::of)
            .toList();
    Justification proof = new Justification(round, block.id(), precommits, List.of());
    node.justification(ValidJustification.check(proof, node.position().setId(), set).orElseThrow());
    settle();
  }

  Header changeSet(ValidatorSet next) {
    long slot = slotWhere(1, 0, Math.max(node.head().slot(), node.clock().slot()));
    now = PARAMS.slotStartMillis(slot);
    Header change = valid(block(node.head(), slot, 0, next));
    finalizeBy(change, 1, 2, 3);
    return change;
  }

  /** Two processes pass so many slots, and get these members' and each other's heartbeats. */
  static void beside(Story one, Story other, int slots, int... beating) {
    one.now = Math.max(one.now, other.now);
    other.now = one.now;
    for (int step = 0; step < 6 * slots; step++) {
      for (Story each : List.of(one, other)) {
        each.at(each.now + T);
        each.node.heartbeats((each.equals(one) ? other : one).beats);
        each.beat(beating);
      }
    }
  }

  List<Vote> votes(VoteKind kind, long round, Header target, int... members) {
    Ballot ballot = new Ballot(new Position(node.position().setId(), round), kind, target.id());
    return Arrays.stream(members).mapToObj(member -> vote(set.member(member), ballot)).toList();
  }

  void send(List<Vote> votes) {
    node.votes(votes);
    settle();
  }

  void beat(int... members) {
    for (int member : members) {
      Beat plain = heartbeatOf(member, node.clock().slot(), Challenge.NONE).beat();
      boolean areMany = members.length + 1 >= set.threshold();
      node.heartbeats(List.of(heartbeat(set.member(member), areMany ? vouching(plain) : plain)));
    }
    settle();
  }

  /**
   * While the node has a silent key, it gets a roll with its challenge and the waiting values, and the beat names that, as an honest member's would. The roll's own heartbeat counts for nothing else.
   */
  Beat vouching(Beat plain) {
    Stream<Challenge> waiting = Stream.concat(node.heldHeartbeats().stream(), node.heldCalls().stream()).map(Heartbeat::beat)
        .filter(beat -> beat.standing() == Beat.Standing.SILENT).map(Beat::challenge);
    List<Challenge> values = Stream.concat(Stream.of(node.freshness().challenge()), waiting).sorted().distinct().toList();
    Challenge fold = Challenge.fold(values);
    boolean isNeeded = !node.keyStates().stream().allMatch(KeyState::voting);
    for (long slot = plain.slot(); isNeeded && slot >= Math.max(0, plain.slot() - 2); slot--) {
      Key maker = Roll.makerOf(PARAMS.periodOf(slot), parts.votes().set());
      if (!logs.containsKey(maker)) {
        Beat makers =
            new Beat(node.position(), slot, Hash.ZERO, Challenge.NONE, Beat.Standing.UNTRUSTED);
        node.roll(new Roll(heartbeat(maker, makers.naming(fold)), values));
        return plain.naming(fold);
      }
    }
    return plain;
  }

  void beatIn(long slot, int... members) {
    for (int member : members) {
      node.heartbeats(List.of(heartbeatOf(member, slot, Challenge.NONE)));
    }
    settle();
  }

  Heartbeat heartbeatOf(int member, long slot, Challenge carried) {
    Beat beat = new Beat(node.position(), slot, node.head().hash(), carried, Beat.Standing.VOTING);
    return heartbeat(set.member(member), beat);
  }

  Header finalized() {
    return node.checkpoint().header();
  }

  boolean isVoting() {
    return node.status().keys().getFirst().voting();
  }

  /** The targets of the node's own votes of one kind. */
  List<BlockId> own(VoteKind kind) {
    return cast.stream()
        .map(Vote::ballot)
        .filter(b -> b.kind() == kind)
        .map(Ballot::target)
        .toList();
  }

  <E extends Effect> List<E> effects(Class<E> type) {
    return effects.stream().filter(type::isInstance).map(type::cast).toList();
  }

  void slowDown(Predicate<Effect> which) {
    slow = which;
  }

  List<Effect> unanswered() {
    return List.copyOf(unanswered);
  }

  /** The oldest slow effect is done. */
  void finishOne() {
    answer(unanswered.remove());
    settle();
  }

  void settle() {
    for (List<Effect> asked = node.settle(now); !asked.isEmpty(); asked = node.settle(now)) {
      effects.addAll(asked);
      for (Effect effect : asked) {
        if (slow.test(effect)) {
          unanswered.add(effect);
        } else {
          answer(effect);
        }
      }
    }
    if (signer != null) {
      signer.serve(questions);
    }
  }

  private Header judged(Header header, boolean valid) {
    ValidatorSet inherited = authorsAfter.getOrDefault(header.parentHash(), set);
    authorsAfter.putIfAbsent(header.hash(), requireNonNullElse(header.announcement(), inherited));
    verdicts.put(header.hash(), valid);
    node.executed(header.hash(), valid);
    return whole(header);
  }

  private void give(Header header) {
    node.header(header);
    node.body(header.hash());
  }

  private void answer(Effect effect) {
    switch (effect) {
      case Effect.Execute(Header header) when verdicts.containsKey(header.hash()) ->
          node.executed(header.hash(), requireNonNull(verdicts.get(header.hash())));
      case Effect.Build(Header parent, long slot, int rank, _, _, _) ->
          node.built(
              new UnsealedHeader(
                  parent.hash(), parent.number() + 1, Hash.ZERO, Hash.ZERO, slot, rank, null));
      case Effect.Persist(SavedRounds rounds, _, _) -> {
        saved = rounds;
        node.persisted();
      }
      case Effect.Sign(List<SigningRequest> orders) -> node.signed(sign(orders));
      case Effect.TellSigner(_, ClaimMessage question) -> questions.add(question);
      case Effect.Finalize _ -> node.finalized();
      case Effect.FindBacklog asked ->
          node.arrived(node.showHolder(asked.answerFrom(this::finalizedAt)));
      default -> {}
    }
  }

  private @Nullable Header finalizedAt(long number) {
    return effects(Effect.Finalize.class).stream()
        .flatMap(move -> move.chain().stream())
        .filter(block -> block.number() == number && number >= oldestHeader)
        .findAny()
        .orElse(null);
  }

  private SigningResult sign(List<SigningRequest> orders) {
    SigningResult out =
        new SigningResult(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (SigningRequest order : orders) {
      logs.computeIfPresent(order.key(), (_, log) -> log.after(order));
      switch (order) {
        case SigningRequest.Cast(Key key, Ballot ballot) -> out.cast().add(vote(key, ballot));
        case SigningRequest.Repeat(Key key, Ballot ballot) -> out.repeated().add(vote(key, ballot));
        case SigningRequest.Seal(Key key, UnsealedHeader fields, _) ->
            out.sealed().add(seal(key, fields));
        case SigningRequest.SignBeat(Key key, Beat beat) ->
            out.heartbeats().add(heartbeat(key, beat));
        case SigningRequest.SignWord(Key key, long slot, boolean isAble) ->
            out.words().add(word(key, slot, isAble));
        default -> {}
      }
    }
    for (Header header : out.sealed()) {
      verdicts.put(header.hash(), true);
      authorsAfter.put(header.hash(), set);
    }
    cast.addAll(out.cast());
    sealed.addAll(out.sealed());
    beats.addAll(out.heartbeats());
    words.addAll(out.words());
    return out;
  }

  Word word(Key key, long slot, boolean isAble) {
    return new Word(slot, isAble, key, sign(key, Word.message(genesis.hash(), slot, isAble)));
  }

  Vote vote(Key key, Ballot ballot) {
    return new Vote(ballot, key, sign(key, ballot.encode()));
  }

  Header seal(Key key, UnsealedHeader fields) {
    return fields.seal(sign(key, fields.sealMessage()));
  }

  Heartbeat heartbeat(Key key, Beat beat) {
    return new Heartbeat(beat, key, sign(key, beat.message(genesis.hash())));
  }

  private Signature sign(Key key, byte[] message) {
    return requireNonNull(secrets.get(key)).sign(message);
  }
}
