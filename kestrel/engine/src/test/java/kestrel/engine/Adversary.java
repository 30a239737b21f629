package kestrel.engine;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantEntries;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;

/** Makes up costly messages, which build on the node's state and on each other. It has one key. */
final class Adversary {
  private static final Signature BLANK = Signature.fromBytes(new byte[Signature.BYTES]);
  private static final Transaction TINY = Transaction.ofContent(new byte[0]);

  final SigningKey key;

  /** The node has it in its pool. */
  final Transaction large = Transaction.ofContent(new byte[262_144]);

  private final PeerStory bench;
  private final Consensus victim;
  private final SplittableRandom random;
  private final Map<Hash, Header> invented = new BoundedMap<>(50_000);
  private Header latest;
  private Position claimed;

  Adversary(PeerStory bench, SplittableRandom random) {
    this.bench = bench;
    this.victim = bench.engine.consensus();
    this.random = random;
    this.key = bench.members.getLast();
    this.latest = bench.genesis;
    this.claimed = bench.firstRound;
  }

  /** One or two kinds of message, to be sent over and over. */
  Supplier<Message> tactic() {
    List<Supplier<Message>> kinds =
        List.of(
            this::status,
            () -> new Announce(unsealed(anyHash(), finalized().number() + 1), null),
            () -> new Announce(unsealed(latest.hash(), latest.number() + 1), null),
            () -> new Announce(unsealed(latest.hash(), latest.number() + upTo(4000)), null),
            this::rivalBlock,
            this::voteForInventedChain,
            () -> swollen(upTo(100)),
            () -> new HaveTransactions(random.longs(upTo(4096)).boxed().toList()),
            () -> new WantTransactions(Collections.nCopies(upTo(4096), large.shortId())),
            () -> new Transactions(several(upTo(4096), this::anyTransaction)),
            () -> new Peers(several(upTo(128), this::anyAddress)),
            GetPeers::new,
            () -> random.nextBoolean() ? Wants.EVERYTHING : Wants.NOTHING,
            () -> new WantVotes(victim.position(), VoteKind.PREVOTE, MemberMask.EVERYBODY),
            () -> new WantEntries(victim.head().hash()),
            this::boast,
            () -> new GetBlocks(1, new GetBlocks.DownFrom(latest.hash()), upTo(256), true),
            () -> new GetMissing(1, victim.head().hash(), List.of(0)),
            () -> new GetWitness(1, victim.head().hash()));
    Supplier<Message> first = kinds.get(random.nextInt(kinds.size()));
    Supplier<Message> second = kinds.get(random.nextInt(kinds.size()));
    return () -> (random.nextBoolean() ? first : second).get();
  }

  /** In turn, a dead header, and a child of it that claims a far number. */
  Message plantedHeader() {
    long next = finalized().number() + 1;
    return new Announce(
        latest.number() == next ? unsealed(latest.hash(), next + 4000) : unsealed(anyHash(), next),
        null);
  }

  Message answer(Request request) {
    if (request instanceof GetBlocks get && get.start() instanceof GetBlocks.DownFrom(Hash top)) {
      List<Blocks.Item> chain = new ArrayList<>();
      for (Header at = invented.get(top); at != null; at = invented.get(at.parentHash())) {
        chain.add(new Blocks.Item(at, null, null));
      }
      return random.nextInt(8) == 0 ? swollen(get.id()) : new Blocks(get.id(), chain);
    }
    return request.emptyAnswer();
  }

  /** Now and then with one byte changed. */
  byte[] encode(Message message) {
    byte[] bytes = message.encode();
    if (random.nextInt(500) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    return bytes;
  }

  private Message status() {
    Position at = victim.position();
    claimed = new Position(at.setId() + (random.nextInt(20) == 0 ? 1 : 0), at.round() + upTo(200));
    BlockId far = new BlockId(anyHash(), finalized().number() + upTo(5000));
    return new Status(random.nextBoolean() ? latest.id() : far, far, claimed);
  }

  /** Sealed, if the key has a turn in this slot or the next. Its ids all name one transaction. */
  private Message rivalBlock() {
    Header parent = random.nextBoolean() ? finalized() : latest;
    long slot = bench.now() / PeerStory.SLOT_MILLIS + random.nextInt(2);
    int rank =
        Math.max(
            0,
            AuthorSchedule.authors(bench.genesis, bench.set, bench.genesis, slot)
                .indexOf(key.key()));
    int copies = upTo(4000);
    Hash root = new Body(Collections.nCopies(copies, large)).root();
    UnsealedHeader fields =
        new UnsealedHeader(parent.hash(), parent.number() + 1, anyHash(), root, slot, rank, null);
    return new Announce(
        remember(fields.seal(key.sign(fields.sealMessage()))),
        Collections.nCopies(copies, Announce.ShortId.of(latest.hash(), large)));
  }

  private Message voteForInventedChain() {
    Header top = unsealed(anyHash(), finalized().number() + upTo(3000));
    for (int length = upTo(64); length > 1; length--) {
      top = unsealed(top.hash(), top.number() + 1);
    }
    Position near = random.nextBoolean() ? claimed : victim.position();
    Position at = new Position(near.setId(), near.round() + random.nextInt(2));
    VoteKind kind = random.nextBoolean() ? VoteKind.PREVOTE : VoteKind.PRECOMMIT;
    Ballot ballot = new Ballot(at, kind, top.id());
    BitSet own = new BitSet();
    own.set(bench.set.indexOf(key.key()));
    return Votes.of(ballot, bench.set.size(), own, own, List.of(key.sign(ballot.encode())));
  }

  /** Shows every member's vote for a made-up block, and sends none. */
  private Message boast() {
    BitSet all = new BitSet();
    all.set(0, bench.set.size());
    Ballot ballot = new Ballot(claimed, VoteKind.PRECOMMIT, new BlockId(anyHash(), 1));
    return Votes.of(ballot, bench.set.size(), all, new BitSet(), List.of());
  }

  private Message swollen(long id) {
    Body body = new Body(Collections.nCopies(upTo(Body.MAX_TRANSACTIONS), TINY));
    return new Blocks(id, Collections.nCopies(upTo(4), new Blocks.Item(latest, body, null)));
  }

  private Header unsealed(Hash parent, long number) {
    return remember(
        new UnsealedHeader(parent, number, anyHash(), anyHash(), 1, 0, null).seal(BLANK));
  }

  private Header remember(Header header) {
    invented.put(header.hash(), header);
    latest = header;
    return header;
  }

  private Header finalized() {
    return victim.checkpoint().header();
  }

  private Transaction anyTransaction() {
    return Transaction.ofContent(anyBytes(8));
  }

  private Peers.Entry anyAddress() {
    return new Peers.Entry("host" + random.nextInt(1 << 20) + ":1", null);
  }

  private Hash anyHash() {
    return Hash.of(anyBytes(8));
  }

  private byte[] anyBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** From 1 to this, with every order of magnitude as likely. */
  int upTo(int most) {
    return Math.min(most, (int) Math.pow(most + 1, random.nextDouble()));
  }

  private static <T> List<T> several(int count, Supplier<T> make) {
    return Stream.generate(make).limit(count).toList();
  }
}
