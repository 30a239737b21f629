package lab.sim;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Claims;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Roll;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Tag;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantEntries;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;
import kestrel.protocol.wire.Words;
import lab.Dice;

/**
 * Turns true messages into false ones, for all the liars of a run. A lie does most harm when it is
 * told again and again, so each run has its habits: how often it changes each message, and how.
 */
final class Lies {
  private static final int JUNK_BYTES = 8;

  /** No simulated node waits for a copy (N15), so none sends a message about one. */
  static final Set<Tag> SIMULATED_TAGS =
      Collections.unmodifiableSet(EnumSet.complementOf(EnumSet.range(Tag.KEPT, Tag.KEPT_PAGE)));

  private final World world;
  private final Dice dice;
  private final Map<Tag, Integer> percents = new EnumMap<>(Tag.class);
  private final Map<String, Integer> habits = new HashMap<>();
  private final Map<Long, Transaction> offeredJunk = new HashMap<>();

  /** A bad signature gets a liar thrown out, which leaves it less time for its other lies. */
  private final boolean forges;

  Lies(World world) {
    this.world = world;
    this.dice = world.dice;
    this.forges = dice.percent(25);
    for (Tag tag : SIMULATED_TAGS) {
      percents.put(tag, dice.oneOf(0, 30, 100, 100));
    }
  }

  /** What no pool takes. */
  static boolean isJunk(Transaction transaction) {
    return transaction.encodedLength() == JUNK_BYTES + 1;
  }

  HaveTransactions offerOfJunk() {
    List<Transaction> junk = several(this::junk);
    junk.forEach(each -> offeredJunk.put(each.shortId(), each));
    return new HaveTransactions(junk.stream().map(Transaction::shortId).toList());
  }

  Transaction junkWith(long shortId) {
    Transaction offered = offeredJunk.get(shortId);
    return offered == null ? junk() : offered;
  }

  /** The message as a liar would pass it on, which may be unchanged. */
  Message twist(Message message) {
    if (!dice.percent(percents.getOrDefault(message.tag(), 0))) {
      return message;
    }
    world.count("lies");
    return switch (message) {
      case Status status -> twist(status);
      case Announce announce -> twist(announce);
      case Votes votes -> twist(votes);
      case Heartbeats(List<Heartbeat> beats) -> new Heartbeats(muddle("beats", beats, this::forge));
      case Words(List<Word> words) ->
          new Words(
              words.stream()
                  .map(word ->
                      forges
                          ? new Word(word.slot(), !word.isAble(), word.author(), word.signature())
                          : word)
                  .limit(1 + dice.nextInt(words.size()))
                  .toList());
      case Roll roll ->
          habit("rolls", 2) == 0
              ? new Roll(roll.heartbeat(), List.of(Challenge.draw(dice)))
              : new Roll(forge(roll.heartbeat()), roll.values());
      case HaveTransactions have -> habit("offers", 2) == 0 ? have : offerOfJunk();
      case WantTransactions _ -> new WantTransactions(several(dice::nextLong));
      case Transactions(List<Transaction> sent) ->
          new Transactions(muddle("transactions", sent, _ -> junk()));
      case Missing(long id, List<Transaction> sent) ->
          new Missing(id, muddle("missing", sent, _ -> junk()));
      case Blocks(long id, List<Blocks.Item> items) ->
          new Blocks(id, muddle("blocks", items, this::twist));
      case Justifications(long id, List<Justifications.Item> items) ->
          new Justifications(id, muddle("justifications", items, this::twist));
      case Peers _ ->
          new Peers(several(() -> new Peers.Entry("nowhere" + dice.nextInt(999) + ":1", null)));
      case GetBlocks get -> new GetBlocks(get.id(), new GetBlocks.UpFrom(0), 256, true);
      case GetMissing get -> new GetMissing(get.id(), get.block(), List.of(0, 65_535));
      case GetJustifications get -> new GetJustifications(get.id(), get.setId() + 1);
      case AskEcho _ -> new AskEcho(Challenge.draw(dice), dice.nextInt(AskEcho.MAX_HOPS + 1));
      case Claims(List<AskEcho> asks) ->
          new Claims(
              asks.stream().map(_ -> new AskEcho(Challenge.draw(dice), AskEcho.MAX_HOPS)).toList());
      case Folded(List<Challenge> folded) ->
          new Folded(
              Stream.concat(folded.stream().limit(200), Stream.of(Challenge.draw(dice))).toList());
      case Wants _ -> habit("wants", 2) == 0 ? Wants.NOTHING : Wants.EVERYTHING;
      case WantVotes want -> new WantVotes(want.position(), want.kind(), MemberMask.EVERYBODY);
      case WantEntries _ -> new WantEntries(dice.hash());
      case Tree tree -> twist(tree);
      default -> message;
    };
  }

  /** It poses as a root or a hub with room for all, and says that it gives what it never sends. */
  private Tree twist(Tree tree) {
    return new Tree(
        habit("role", 2) == 0 ? Tree.Role.ROOT : Tree.Role.HUB,
        dice.percent(50),
        dice.percent(50),
        Tree.Portion.ALL,
        habit("takes", 2) == 0 ? tree.takes() : Tree.Portion.ALL,
        Tree.Portion.ALL,
        habit("roots", 2) == 0
            ? tree.roots()
            : List.of(new Tree.Root("nowhere" + dice.nextInt(999) + ":1", true, Tree.Portion.ALL)));
  }

  private Status twist(Status status) {
    BlockId head = status.head();
    BlockId finalized = status.finalized();
    Position position = status.position();
    BlockId early = new BlockId(dice.hash(), 1);
    return switch (habit("status", 8)) {
      case 0 -> new Status(beyond(head), finalized, position);
      case 1 -> new Status(beyond(head), beyond(finalized), position);
      case 2 -> new Status(head, head, position);
      case 3 -> new Status(early, world.genesis.id(), position);
      case 4 -> new Status(head, finalized, later(position));
      case 5 -> new Status(beyond(head), beyond(head), new Position(position.setId() + 1, 1));
      case 6 -> new Status(head, new BlockId(dice.hash(), finalized.number()), position);
      default -> status.at(status.wallMillis() + 3_600_000);
    };
  }

  private Announce twist(Announce announce) {
    Header header = announce.header();
    List<Announce.Entry> entries = announce.entries() == null ? List.of() : announce.entries();
    return switch (habit("announce", 6)) {
      case 0 -> new Announce(header, null);
      case 1, 2 -> new Announce(header, several(() -> Announce.ShortId.of(header.hash(), junk())));
      case 3 -> new Announce(header, muddle("entries", entries, _ -> new Announce.Whole(junk())));
      case 4 -> new Announce(header.unsealed().seal(badSignature()), announce.entries());
      default -> new Announce(madeUpChild(beyond(header.id())), null);
    };
  }

  /** Each but the forgery only shows votes, and sends none. */
  private Votes twist(Votes votes) {
    Ballot ballot = votes.ballot();
    ValidatorSet set = world.promises.set(ballot.position().setId());
    if (set == null) {
      return votes;
    }
    BitSet all = new BitSet();
    all.set(0, set.size());
    int habit = habit("votes", 4);
    if (habit == 0 && forges) {
      List<Signature> bad = votes.signatures().stream().map(_ -> badSignature()).toList();
      return new Votes(ballot, votes.have(), votes.included(), bad);
    }
    Ballot shown =
        switch (habit) {
          case 1 -> new Ballot(ballot.position(), ballot.kind(), beyond(ballot.target()));
          case 2 -> new Ballot(ballot.position(), VoteKind.PRECOMMIT, ballot.target());
          default -> ballot;
        };
    return Votes.of(shown, set.size(), all, new BitSet(), List.of());
  }

  private Blocks.Item twist(Blocks.Item item) {
    Header header = item.header();
    Justification justification = item.justification();
    return switch (habit("block", 4)) {
      case 0 -> new Blocks.Item(header, null, null);
      case 1 -> new Blocks.Item(header, new Body(List.of(junk())), justification);
      case 2 -> new Blocks.Item(madeUpChild(beyond(header.id())), Body.EMPTY, null);
      default ->
          new Blocks.Item(header, item.body(), justification == null ? null : twist(justification));
    };
  }

  private Justifications.Item twist(Justifications.Item item) {
    return new Justifications.Item(item.header(), twist(item.justification()));
  }

  /** A member, even a retired one, can keep it valid while making it name a made-up block. */
  private Justification twist(Justification real) {
    long setId = world.promises.setIdThatFinalizes(real.target().number());
    List<Justification.Precommit> precommits = new ArrayList<>(real.precommits());
    for (Machine traitor : world.machinesOf(Scenario.Role.TRAITOR)) {
      SigningKey secret = SigningKey.fromSeed(traitor.seeds.getFirst());
      if (world.promises.set(setId) instanceof ValidatorSet set
          && set.contains(secret.key())
          && real.ancestry().isEmpty()) {
        Header child = madeUpChild(real.target());
        Position position = new Position(setId, real.round());
        byte[] ballot = new Ballot(position, VoteKind.PRECOMMIT, child.id()).encode();
        precommits.removeIf(each -> each.voter().equals(secret.key()));
        precommits.add(new Justification.Precommit(child.id(), secret.sign(ballot), secret.key()));
        world.count("valid justifications of made-up blocks");
        return new Justification(real.round(), real.target(), precommits, List.of(child));
      }
    }
    if (!forges) {
      return real;
    }
    BlockId target = habit("target", 2) == 0 ? real.target() : beyond(real.target());
    return new Justification(real.round() + 1, target, precommits, real.ancestry());
  }

  private Heartbeat forge(Heartbeat real) {
    return forges ? new Heartbeat(real.beat(), real.member(), badSignature()) : real;
  }

  /** Changes the items, or what order they are in, or leaves some out. */
  private <T> List<T> muddle(String what, List<T> items, UnaryOperator<T> change) {
    return switch (habit(what, 6)) {
      case 0 -> List.of();
      case 1 -> items.stream().limit(1).toList();
      case 2 -> items.stream().skip(1).toList().reversed();
      default -> items.stream().map(change).toList();
    };
  }

  /** One of so many ways to lie about this, and nearly always the same one. */
  private int habit(String what, int ways) {
    return dice.percent(10)
        ? dice.nextInt(ways)
        : habits.computeIfAbsent(what, _ -> dice.nextInt(ways));
  }

  private <T> List<T> several(Supplier<T> one) {
    return Stream.generate(one).limit(List.of(1, 3, 40).get(habit("several", 3))).toList();
  }

  private Header madeUpChild(BlockId parent) {
    long slot = Math.max(1, world.params.slotAt(world.agenda.now()));
    return new UnsealedHeader(
            parent.hash(), parent.number() + 1, dice.hash(), Body.EMPTY.root(), slot, 0, null)
        .seal(badSignature());
  }

  private BlockId beyond(BlockId block) {
    return new BlockId(dice.hash(), block.number() + List.of(1, 2, 1000).get(habit("distance", 3)));
  }

  private Position later(Position position) {
    return new Position(position.setId(), position.round() + dice.oneOf(1, 3, 1_000_000));
  }

  private Transaction junk() {
    return Transaction.ofContent(dice.bytes(JUNK_BYTES));
  }

  private Signature badSignature() {
    return Signature.fromBytes(dice.bytes(Signature.BYTES));
  }
}
