package kestrel.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.StartState;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.Wants;
import org.jspecify.annotations.Nullable;

/** One engine that follows votes, whose peers are played by the test. */
public final class PeerStory {
  public static final long SLOT_MILLIS = 6000;
  private static final ChainParams FAST =
      ChainParams.preset(0, 400).with(new ChainParams.Timings(500, 400, 1000));

  public final List<SigningKey> members;
  final ValidatorSet set;
  public final Header genesis;
  public final Position firstRound;
  public final Status atGenesis;
  public final Engine engine;

  /** What the peers that greet it from now on call themselves. */
  String client = "test";

  private final List<Effect> effects = new ArrayList<>();
  private long nowMillis = SLOT_MILLIS;
  private long connections;
  private int transactions;

  /** Its identity is {@code identity(100)}, and it has room for four peers that dial it. */
  public PeerStory(Address... bootNodes) {
    this(8, bootNodes);
  }

  PeerStory(int maxPeers, Address... bootNodes) {
    this(settings(maxPeers, List.of(bootNodes)));
  }

  PeerStory(NetworkSettings settings) {
    this(ChainParams.preset(0, SLOT_MILLIS), 4, genesis -> keyless(genesis, settings));
  }

  /** With slots of 400 ms. It proves the first member's key, which is all that gossip knows of. */
  static PeerStory fastMember(int members, String client) {
    return new PeerStory(
        FAST,
        members,
        genesis -> {
          SigningKey own = SigningKey.fromSeed(bytes(0));
          List<Hello.Proof> proofs = List.of(proofOf(own, genesis));
          Address address = new Address("self", 1);
          return keyless(
              genesis,
              new NetworkSettings(
                  identity(100), client, address, proofs, List.of(), 16, 2, true, true));
        });
  }

  static PeerStory fastFullNode() {
    return new PeerStory(FAST, 4, genesis -> keyless(genesis, settings(8, List.of())));
  }

  private static Engine keyless(Header genesis, NetworkSettings settings) {
    StartState start = StartState.atGenesis(genesis, List.of(), Map.of(), 0);
    return new Engine(start, settings, new SplittableRandom(1));
  }

  private static Hello.Proof proofOf(SigningKey own, Header genesis) {
    return new Hello.Proof(own.key(), own.sign(Hello.Proof.message(genesis.hash(), identity(100))));
  }

  private PeerStory(ChainParams params, int count, Function<Header, Engine> start) {
    members = IntStream.range(0, count).mapToObj(i -> SigningKey.fromSeed(bytes(i))).toList();
    set = new ValidatorSet(members.stream().map(SigningKey::key).toList());
    genesis = Header.genesis(params, set, Hash.ZERO);
    firstRound = Position.first(genesis.hash());
    atGenesis = new Status(genesis.id(), genesis.id(), firstRound);
    engine = start.apply(genesis);
  }

  /** It has restarted with a member's key, and a trusted log. */
  PeerStory(SigningKey own) {
    this(ChainParams.preset(0, SLOT_MILLIS), 4, genesis -> restarted(genesis, own));
  }

  private static Engine restarted(Header genesis, SigningKey own) {
    StartState start =
        new StartState(
            genesis,
            Checkpoint.genesis(genesis),
            FinalityProof.GENESIS,
            null,
            List.of(SigningLog.empty(own.key(), true)),
            Map.of(own.key(), ClaimSecret.of(own::sign, genesis.hash())),
            0,
            new Challenge(1, 1),
            false);
    Hello.Proof proof = proofOf(own, genesis);
    NetworkSettings settings =
        new NetworkSettings(
            identity(100), "test", null, List.of(proof), List.of(), 16, 2, true, true);
    return new Engine(start, settings, new SplittableRandom(1));
  }

  public static NetworkSettings settings(int maxPeers, List<Address> bootNodes) {
    return new NetworkSettings(
        identity(100), "test", null, List.of(), bootNodes, maxPeers, 2, true, true);
  }

  public static Key identity(int number) {
    return Key.fromBytes(bytes(number));
  }

  long now() {
    return nowMillis;
  }

  public void handle(Event event) {
    effects.addAll(engine.handle(event, nowMillis));
  }

  public void pass(long millis) {
    long endMillis = nowMillis + millis;
    while (engine.wakeMillis() <= endMillis) {
      nowMillis = Math.max(nowMillis, engine.wakeMillis());
      handle(new Event.Tick());
    }
    nowMillis = endMillis;
  }

  /** Time passes, and the engine hears nothing of it. */
  void sleep(long millis) {
    nowMillis += millis;
  }

  public PeerId connect(Key identity, boolean dialled) {
    return connect(identity, Origin.named("host" + connections), dialled);
  }

  PeerId connect(Key identity, Origin origin, boolean dialled) {
    PeerId peer = new PeerId(++connections);
    Address address = new Address("peer", 1);
    handle(
        new Event.Connected(
            peer, identity, origin, dialled ? address : null, new Address("self", 1)));
    return peer;
  }

  public PeerId greetedPeer() {
    return greetedPeer(Origin.named("host" + connections));
  }

  /** It proves the key of the member with this index, and so is vetted. */
  PeerId member(int index) {
    return greetedPeer(Origin.named("host" + connections), members.get(index));
  }

  /** It has a new identity, and proves these keys. */
  PeerId greetedPeer(Origin origin, SigningKey... keys) {
    Key identity = identity(1000 + (int) connections);
    return greet(connect(identity, origin, false), client, identity, keys);
  }

  /** Its greeting gives this name, which says its features. It was dialled if it has an address. */
  public PeerId peer(String client, Key identity, @Nullable Address dialled, SigningKey... keys) {
    PeerId peer = new PeerId(++connections);
    Origin origin = Origin.named("host" + connections);
    handle(new Event.Connected(peer, identity, origin, dialled, new Address("self", 1)));
    return greet(peer, client, identity, keys);
  }

  private PeerId greet(PeerId peer, String client, Key identity, SigningKey... keys) {
    byte[] proved = Hello.Proof.message(genesis.hash(), identity);
    List<Hello.Proof> proofs =
        Stream.of(keys).map(key -> new Hello.Proof(key.key(), key.sign(proved))).toList();
    hear(peer, new Hello(Hello.VERSION, genesis.hash(), client, "", proofs));
    verify();
    hear(peer, atGenesis);
    hear(peer, Wants.EVERYTHING);
    return peer;
  }

  public void hear(PeerId peer, Message message) {
    byte[] bytes = message.encode();
    handle(new Event.Received(peer, Message.decode(bytes), bytes.length));
  }

  /** Removes and returns the effects of this type. */
  public <E extends Effect> List<E> take(Class<E> type) {
    List<E> taken = effects.stream().filter(type::isInstance).map(type::cast).toList();
    effects.removeIf(type::isInstance);
    return taken;
  }

  public <M extends Message> List<M> sentTo(PeerId peer, Class<M> type) {
    return effects.stream()
        .flatMap(effect ->
            effect instanceof Effect.Send(PeerId to, Message message)
                    && to.equals(peer)
                    && type.isInstance(message)
                ? Stream.of(type.cast(message))
                : Stream.empty())
        .toList();
  }

  List<PeerId> punished() {
    return take(Effect.Disconnect.class).stream()
        .filter(Effect.Disconnect::misbehaved)
        .map(Effect.Disconnect::peer)
        .toList();
  }

  List<PeerId> dropped() {
    return take(Effect.Disconnect.class).stream().map(Effect.Disconnect::peer).toList();
  }

  /** Runs all checks, and returns how many signatures were good. */
  public int verify() {
    int good = 0;
    for (List<Effect.Verify> due = take(Effect.Verify.class);
        !due.isEmpty();
        due = take(Effect.Verify.class)) {
      for (Effect.Verify verify : due) {
        Event.Checked result = verify.check().run();
        good += result.good();
        handle(result);
      }
    }
    return good;
  }

  public Block blockOfSlotOne(Transaction... transactions) {
    return block(genesis, 1, new Body(List.of(transactions)));
  }

  public Block block(Header parent, long slot, Body body) {
    return block(parent, slot, body, null);
  }

  /** It announces the same members again. */
  public Block changeBlock(Header parent, long slot) {
    return block(parent, slot, Body.EMPTY, set);
  }

  Block block(Header parent, long slot, Body body, @Nullable ValidatorSet announcement) {
    UnsealedHeader fields =
        new UnsealedHeader(
            parent.hash(), parent.number() + 1, Hash.ZERO, body.root(), slot, 0, announcement);
    return new Block(seal(parent, fields), body);
  }

  Header seal(Header parent, UnsealedHeader fields) {
    Key author = AuthorSchedule.authors(genesis, set, parent, fields.slot()).getFirst();
    return fields.seal(members.get(set.indexOf(author)).sign(fields.sealMessage()));
  }

  /** So many that the story has not had before. */
  List<Transaction> transactions(int count) {
    return Stream.generate(() -> Transaction.ofContent(bytes(transactions++)))
        .limit(count)
        .toList();
  }

  /** By the first three members, in the first round. */
  public Justification justify(BlockId target) {
    return justify(target, 0);
  }

  /** In the first round of the set that follows so many changes. */
  public Justification justify(BlockId target, long changes) {
    Position position = new Position(firstRound.setId() + changes, 1);
    return new Justification(
        1,
        target,
        members.stream().limit(3).map(key -> precommit(key, position, target)).toList(),
        List.of());
  }

  Justification.Precommit precommit(SigningKey key, BlockId target) {
    return precommit(key, firstRound, target);
  }

  private static Justification.Precommit precommit(
      SigningKey key, Position position, BlockId target) {
    byte[] ballot = new Ballot(position, VoteKind.PRECOMMIT, target).encode();
    return new Justification.Precommit(target, key.sign(ballot), key.key());
  }

  /** Prevotes for genesis by these members. */
  Votes prevotes(int... voters) {
    return prevotesAt(firstRound, voters);
  }

  Votes prevotesAt(Position position, int... voters) {
    return votes(VoteKind.PREVOTE, position, voters);
  }

  Votes votes(VoteKind kind, Position position, int... voters) {
    return votes(new Ballot(position, kind, genesis.id()), voters);
  }

  Votes votes(Ballot ballot, int... voters) {
    BitSet included = new BitSet();
    Arrays.stream(voters).forEach(included::set);
    List<Signature> signatures =
        included.stream().mapToObj(i -> members.get(i).sign(ballot.encode())).toList();
    return Votes.of(ballot, set.size(), included, included, signatures);
  }

  /** That prevote as a bit of {@code have}, with no signature. */
  Votes shown(int member) {
    Votes votes = prevotes(member);
    return new Votes(votes.ballot(), votes.have(), new byte[1], List.of());
  }

  private static byte[] bytes(int first) {
    return Arrays.copyOf(new ScaleWriter().u32(first).toBytes(), 32);
  }
}
