package lab.run.hostile;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Lane;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Tag;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.ledger.Accounts;
import lab.run.Host;

/** What one rogue sends in a tick, of which there are 20 a second. */
final class Tactics {
  private static final int MAX_FRAME_BYTES = 65_535;
  private static final int END_FLAG = 2;
  private static final int VOTES_PER_TICK = 10;
  private static final int BLOCKS_PER_TICK = 5;
  private static final int TRANSACTIONS_PER_TICK = 25;
  private static final int OFFERS_PER_TICK = 1_000;
  private static final int FRAMES_PER_TICK = 8;

  private final Header genesis;
  private final ValidatorSet set;
  private final List<SigningKey> traitors;
  private final Key user;
  private final Random random;

  /** Half of the rogues do what gets a peer dropped. The rest stay within the rules. */
  private final boolean isBlatant;

  Tactics(Host host, List<SigningKey> traitors, Random random, int number) {
    this.genesis = host.genesis();
    this.set = requireNonNull(genesis.announcement());
    this.traitors = traitors;
    this.user = Accounts.users(host.site().plan().seed(), 1).key(0);
    this.random = random;
    this.isBlatant = number % 2 == 0;
  }

  /** Noise, or proper messages with a bit flipped, many of which still decode. */
  void garbage(Rogue rogue) {
    if (isBlatant) {
      rogue.sendUnframed(bytes(1 + random.nextInt(4096)));
      return;
    }
    List<Message> proper =
        List.of(
            rogue.heard(),
            request(rogue),
            forgedVote(rogue),
            new Announce(unsealed(rogue.heard().head()).seal(signature()), List.of()),
            new Transactions(List.of(forgedTransaction())));
    Message message = proper.get(random.nextInt(proper.size()));
    byte[] bytes = message.encode();
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    rogue.sendUnframed(frame(message.lane().ordinal() | END_FLAG, bytes));
  }

  /** A message that never ends, in either lane. */
  void oversized(Rogue rogue) {
    Tag tag = isBlatant ? Tag.VOTES : Tag.TRANSACTIONS;
    long sentBytes = (long) rogue.ticks() * FRAMES_PER_TICK * MAX_FRAME_BYTES;
    if (sentBytes < 2L * Lane.BULK.maxMessageBytes()) {
      byte[] filler = new byte[MAX_FRAME_BYTES];
      filler[0] = (byte) tag.number();
      for (int i = 0; i < FRAMES_PER_TICK; i++) {
        rogue.sendUnframed(frame(tag.lane().ordinal(), filler));
      }
    }
  }

  /** Forgeries, or real members' votes for unknown blocks, in this round and in far ones. */
  void votes(Rogue rogue) {
    for (int i = 0; i < VOTES_PER_TICK; i++) {
      if (isBlatant || traitors.isEmpty()) {
        rogue.send(forgedVote(rogue));
      } else {
        SigningKey traitor = traitors.get(random.nextInt(traitors.size()));
        Ballot ballot = ballot(rogue, random.nextInt(random.nextBoolean() ? 2 : 1_000));
        rogue.send(vote(ballot, set.indexOf(traitor.key()), traitor.sign(ballot.encode())));
      }
    }
  }

  /**
   * Headers from nowhere, under the pretence of a long chain that is never served. Or, in a
   * traitor's slot, ever more rival blocks with real seals: some with a wrong root, some with no
   * body to get.
   */
  void blocks(Rogue rogue) {
    Status victim = rogue.heard();
    if (isBlatant) {
      BlockId nowhere = new BlockId(hash(), victim.head().number() + random.nextInt(1_000));
      rogue.pretend(new Status(nowhere, nowhere, victim.position()));
    }
    for (int i = 0; i < BLOCKS_PER_TICK; i++) {
      BlockId parent = isBlatant ? new BlockId(hash(), victim.head().number()) : victim.head();
      UnsealedHeader header = unsealed(parent);
      Key author = AuthorSchedule.authors(genesis, set, genesis, header.slot()).get(header.rank());
      Signature seal =
          traitors.stream()
              .filter(traitor -> traitor.key().equals(author))
              .map(traitor -> traitor.sign(header.sealMessage()))
              .findFirst()
              .orElse(isBlatant ? signature() : null);
      boolean isEmpty = header.bodyRoot().equals(Body.EMPTY.root());
      if (seal != null) {
        rogue.send(new Announce(header.seal(seal), isEmpty ? List.of() : null));
      }
    }
  }

  /** Forgeries in a funded user's name, or offers of transactions that never come. */
  void transactions(Rogue rogue) {
    rogue.send(
        isBlatant
            ? new Transactions(many(TRANSACTIONS_PER_TICK, this::forgedTransaction))
            : new HaveTransactions(many(OFFERS_PER_TICK, random::nextLong)));
  }

  /** Takes up a place, and does nothing with it. */
  void squat(Rogue rogue) {
    rogue.pretend(new Status(genesis.id(), genesis.id(), rogue.heard().position()));
  }

  void askAndNeverRead(Rogue rogue) {
    rogue.stopReading();
    rogue.send(request(rogue));
  }

  private Message request(Rogue rogue) {
    Hash block = rogue.heard().finalized().hash();
    return switch (random.nextInt(3)) {
      case 0 -> new GetState(rogue.ticks(), block, new byte[0], null, Integer.MAX_VALUE);
      case 1 -> new GetWitness(rogue.ticks(), block);
      default -> new GetBlocks(rogue.ticks(), new GetBlocks.UpFrom(1), GetBlocks.MAX_COUNT, true);
    };
  }

  private Ballot ballot(Rogue rogue, int roundsAhead) {
    Position now = rogue.heard().position();
    return new Ballot(
        new Position(now.setId(), Math.max(1, now.round()) + roundsAhead),
        random.nextBoolean() ? VoteKind.PREVOTE : VoteKind.PRECOMMIT,
        new BlockId(hash(), rogue.heard().head().number() + 1));
  }

  private Votes forgedVote(Rogue rogue) {
    return vote(ballot(rogue, 0), random.nextInt(set.size()), signature());
  }

  private Votes vote(Ballot ballot, int member, Signature signature) {
    BitSet signer = new BitSet();
    signer.set(member);
    return Votes.of(ballot, set.size(), signer, signer, List.of(signature));
  }

  private UnsealedHeader unsealed(BlockId parent) {
    return new UnsealedHeader(
        parent.hash(),
        parent.number() + 1,
        hash(),
        random.nextBoolean() ? Body.EMPTY.root() : hash(),
        genesis.params().slotAt(System.currentTimeMillis()),
        random.nextInt(Math.min(genesis.params().ranks(), set.size())),
        null);
  }

  private Transaction forgedTransaction() {
    Call call = new Call.Put(bytes(8), bytes(random.nextInt(512)));
    return new Draft(genesis.hash(), random.nextInt(100), call).withSignature(user, signature());
  }

  /** With a scalar in range, so that it cannot always be refused at a glance. */
  private Signature signature() {
    byte[] bytes = bytes(Signature.BYTES);
    bytes[Signature.BYTES - 1] = 0;
    return Signature.fromBytes(bytes);
  }

  private Hash hash() {
    return Hash.fromBytes(bytes(Hash.BYTES));
  }

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] frame(int flags, byte[] bytes) {
    return new ScaleWriter().u8(flags).u16(bytes.length).raw(bytes).toBytes();
  }

  private static <T> List<T> many(int count, Supplier<T> one) {
    return Stream.generate(one).limit(count).toList();
  }
}
