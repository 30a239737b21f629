package lab.scripts;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Draw;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ScheduleSeed;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Word;
import lab.Dice;
import lab.scripts.Chain.Link;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The moves that make and deliver blocks. */
final class Blocks {
  private final Stage stage;
  private final Dice dice;
  private final boolean hasTwin;
  private final int changePercent;
  private final int seedPercent;
  private final int rejectedPercent;
  private final int unexecutedPercent;

  Blocks(Stage stage) {
    this.stage = stage;
    this.dice = stage.dice;
    this.hasTwin = dice.percent(20);
    this.changePercent = dice.oneOf(0, 0, 10, 25, 50);
    this.seedPercent = dice.oneOf(0, 10, 40, 100);
    this.rejectedPercent = dice.oneOf(0, 0, 0, 3, 15);
    this.unexecutedPercent = dice.oneOf(0, 10, 10, 40);
  }

  static ObjectNode step(Header header, String status) {
    return Json.object().put("block", Hex.encode(header.encode())).put("status", status);
  }

  /** The next slot's block, on time, unless the node authors it first. */
  void extend() {
    long slot = Math.max(stage.slot(), stage.head().header().slot() + 1);
    int rank = rank(stage.head());
    for (int tries = 0; tries < 4 && !hasTwin && isOwnTurn(slot, rank); tries++) {
      stage.reach(stage.params.windowMillis(slot++, rank));
      rank = rank(stage.head());
    }
    stage.reach(stage.params.windowMillis(slot, rank));
    if (stage.head().header().slot() < slot) {
      deliver(make(stage.head(), slot, rank));
    }
  }

  /** Some of a coming slot's authors give their words, and some that are none (B8.1). */
  void speak() {
    long slot = Math.max(0, stage.slot() + dice.oneOf(1, 1, 1, 1, 1, 2, 0));
    List<Word> words = new ArrayList<>();
    int percent = dice.oneOf(30, 70, 100);
    for (Key key : dice.shuffled(stage.cast).stream().limit(16).toList()) {
      if (dice.percent(percent)) {
        boolean isAble = dice.percent(50);
        byte[] message = Word.message(stage.genesis.hash(), slot, isAble != dice.percent(3));
        words.add(new Word(slot, isAble, key, Keyring.sign(key, message)));
      }
    }
    stage.send("words", words);
    if (dice.percent(60)) {
      stage.reach(stage.params.slotStartMillis(slot));
      fork();
    }
  }

  /** A late or early block on any recent parent, dead ones included. */
  void fork() {
    Link parent = dice.percent(50) ? stage.head().down(dice.nextInt(3)) : recent();
    long first = parent.header().slot() + 1;
    long slot =
        dice.percent(50) ? stage.slot() : dice.between(first, Math.max(first, stage.slot() + 1));
    deliver(make(parent, Math.max(first, slot), rank(parent)));
  }

  /** A block from a clock that is ahead. */
  Link early() {
    long slot = Math.max(stage.slot(), stage.head().header().slot()) + dice.oneOf(1, 1, 2, 4, 600);
    Link block = make(stage.head(), slot, rank(stage.head()));
    deliver(block);
    return block;
  }

  private boolean isOwnTurn(long slot, int rank) {
    return stage.ownKeys.contains(
        AuthorSchedule.authors(
                stage.genesis, stage.head().nextAuthors(), stage.head().header(), slot)
            .get(rank));
  }

  /** A rival that only B6's later tests tell from the head. */
  void tie() {
    Header head = stage.head().header();
    if (head.number() > 0) {
      Link parent = stage.head().down(1);
      long slot = Math.max(parent.header().slot() + 1, head.slot() + dice.oneOf(0, 0, 0, -1, 1));
      deliver(make(parent, slot, dice.percent(50) ? head.rank() : dice.nextInt(ranks(parent))));
    }
  }

  /** Several blocks at once, of which the first may come last. */
  void branch() {
    Link tip = dice.percent(50) ? stage.finalized().down(dice.nextInt(2)) : recent();
    for (int i = 0, length = 2 + dice.nextInt(4); i < length; i++) {
      tip = make(tip, tip.header().slot() + 1, rank(tip));
      if (i == 0 && dice.percent(40)) {
        stage.holdBack(step(tip.header(), status()));
      } else {
        deliver(tip);
      }
    }
  }

  /** A chain that ends just within a vote's reach or just beyond it (F3). Returns its tip. */
  Link tower() {
    Link tip = dice.percent(70) ? stage.head() : stage.finalized().down(1);
    long top = stage.finalized().header().number() + Ballot.REACH_BLOCKS + dice.between(-1, 3);
    int padding = dice.oneOf(0, 0, 115, 500, 1990);
    for (long bytes = 0; tip.header().number() < top && bytes <= Ballot.REACH_BYTES; ) {
      tip = make(tip, tip.header().slot() + 1, 0, null, padding);
      bytes += tip.header().size();
      stage.send(step(tip.header(), "valid"));
    }
    if (dice.percent(80)) {
      stage.reach(stage.params.slotStartMillis(tip.header().slot() + 1));
    }
    return tip;
  }

  /**
   * A header that does not pass (B3), unless its parent has no seed to drop. Dead ones are
   * unchecked, so it may still count for F3.
   */
  void forge() {
    Link parent = recent();
    Header good = make(parent, Math.max(stage.slot(), parent.header().slot() + 1), 0).header();
    long number = good.number();
    long slot = good.slot();
    int rank = 0;
    ScheduleSeed seed = good.seed();
    switch (dice.nextInt(6)) {
      case 4 -> seed = new ScheduleSeed(dice.hash(), dice.hash());
      case 5 -> seed = null;
      case 0 -> number = Math.max(1, number + dice.oneOf(-1, 1));
      case 1 -> slot = parent.header().slot();
      case 2 -> rank = dice.oneOf(1, ranks(parent), 255);
      default -> slot++;
    }
    Key author =
        AuthorSchedule.authors(
                stage.genesis, parent.nextAuthors(), parent.header(), Math.min(slot, good.slot()))
            .getFirst();
    UnsealedHeader bad =
        new UnsealedHeader(
                good.parentHash(), number, dice.hash(), good.bodyRoot(), slot, rank, null)
            .with(null, seed);
    deliver(seal(bad, author));
  }

  /** A chain that the node will reject, though the verdict may come late. Returns its tip. */
  Link disputed() {
    Link parent = stage.head();
    Link tip = make(parent, parent.header().slot() + 1, 0);
    stage.send(step(tip.header(), "whole"));
    if (dice.percent(30)) {
      stage.holdBack(step(tip.header(), "rejected"));
    } else {
      stage.send(step(tip.header(), "rejected"));
    }
    for (int more = dice.nextInt(3); more > 0; more--) {
      tip = make(tip, tip.header().slot() + 1, 0);
      deliver(tip);
    }
    stage.reach(stage.params.windowMillis(tip.header().slot(), 0));
    return tip;
  }

  /** The next block, of which much is said before its verdict comes. */
  void executeSlowly(Consumer<Link> meanwhile) {
    long slot = Math.max(stage.slot(), stage.head().header().slot() + 1);
    Link block = make(stage.head(), slot, 0);
    stage.reach(stage.params.slotStartMillis(slot));
    stage.send(step(block.header(), "whole"));
    for (int times = 1 + dice.nextInt(3); times > 0; times--) {
      meanwhile.accept(block);
    }
    stage.send(step(block.header(), "valid"));
  }

  /** Gives a block again, to move its status on. */
  void advance() {
    stage.send(step(recent().header(), dice.percent(70) ? "valid" : status()));
  }

  /** Gives verdicts for the whole chain of a recent block. */
  void execute() {
    List<Link> chain = new ArrayList<>();
    long floor = stage.finalized().header().number();
    for (Link at = recent(); at.header().number() > floor && chain.size() < 6; at = at.down(1)) {
      chain.add(at);
    }
    for (Link link : dice.percent(70) ? chain.reversed() : chain) {
      stage.send(step(link.header(), dice.percent(rejectedPercent) ? "rejected" : "valid"));
    }
  }

  private Link make(Link parent, long slot, int rank) {
    ValidatorSet next = dice.percent(changePercent) ? nextSet(parent.nextAuthors()) : null;
    return make(parent, slot, rank, next, 0);
  }

  /** With so many made-up challenges in place of the usual echo, unless that is 0. */
  private Link make(Link parent, long slot, int rank, @Nullable ValidatorSet next, int padding) {
    Header header = parent.header();
    UnsealedHeader fields =
        new UnsealedHeader(
                header.hash(), header.number() + 1, dice.hash(), dice.hash(), slot, rank, next)
            .with(
                dice.percent(seedPercent) ? new Draw(dice.hash(), dice.hash()) : null,
                dice.percent(seedPercent)
                    ? new ScheduleSeed(stage.genesis.hash(), dice.hash())
                    : header.seed());
    List<Key> authors = AuthorSchedule.authors(stage.genesis, parent.nextAuthors(), header, slot);
    Key author = authors.get(rank % authors.size());
    if (padding > 0) {
      Stream<Challenge> madeUp = Stream.generate(() -> Stage.drawChallenge(dice));
      return seal(fields.echoing(madeUp.distinct().limit(padding).sorted().toList()), author);
    }
    // A fresh seal by the node's own key contests it, after which a script shows little.
    boolean isPlain = stage.ownKeys.contains(author) && !hasTwin;
    return seal(isPlain ? fields : fields.echoing(stage.echo(header.number() + 1)), author);
  }

  private Link seal(UnsealedHeader fields, Key author) {
    return stage.chain.add(fields.seal(Keyring.sign(author, fields.sealMessage())));
  }

  private ValidatorSet nextSet(ValidatorSet current) {
    int size = Math.clamp(current.size() + dice.between(-2, 3), 1, stage.cast.size());
    Set<Key> members = new LinkedHashSet<>(dice.percent(70) ? stage.ownKeys : List.of());
    members.addAll(dice.shuffled(stage.cast));
    return dice.percent(20)
        ? current
        : new ValidatorSet(dice.shuffled(members.stream().limit(size).toList()));
  }

  private void deliver(Link link) {
    stage.send(step(link.header(), status()));
  }

  private String status() {
    if (dice.percent(unexecutedPercent)) {
      return dice.percent(50) ? "header" : "whole";
    }
    return dice.percent(rejectedPercent) ? "rejected" : "valid";
  }

  private Link recent() {
    return dice.recent(stage.chain.links(), 6);
  }

  private int rank(Link parent) {
    return dice.percent(65) ? 0 : dice.nextInt(ranks(parent));
  }

  private int ranks(Link parent) {
    return Math.min(stage.params.ranks(), parent.nextAuthors().size());
  }
}
