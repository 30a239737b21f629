package lab.sim;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Event;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Roll;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.Words;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/**
 * A member that signs anything. A keyless engine keeps it abreast of the chain. Healing does not
 * cure it: it falls silent, which is worst if its votes were needed, or it carries on.
 */
final class Traitor {
  private final World world;
  private final Dice dice;
  private final SimulatedNode process;
  private final SigningKey secret;
  private final List<Header> seen = new ArrayList<>();
  private final Set<List<Object>> echoed = new HashSet<>();
  private final int echoPercent;
  private final int withholdPercent;
  private final int liePercent;

  /** Whether it claims every member's vote, to be chosen as their source, and then sends none. */
  private final boolean boasts;

  private final boolean outlastsHealing;

  /** If it has this, it votes in no other way. */
  private final @Nullable LongChains longChains;

  Traitor(World world, SimulatedNode process) {
    this.world = world;
    this.dice = world.dice;
    this.process = process;
    this.secret = SigningKey.fromSeed(process.machine.seeds.getFirst());
    this.echoPercent = dice.oneOf(30, 70, 100);
    this.withholdPercent = dice.oneOf(0, 30, 100);
    this.liePercent = dice.oneOf(0, 0, 10);
    this.boasts = dice.percent(40);
    this.outlastsHealing = dice.percent(30);
    this.longChains =
        world.scenario.has(Fault.LONG_CHAINS)
            ? new LongChains(world, process, secret, this::vote)
            : null;
    seen.add(process.machine.chain.checkpoint().header());
    process.after(1, this::scheme);
  }

  /** Agrees with each peer's vote, to that peer alone: the quickest way to two quorums. */
  void overhear(Event.Received received) {
    if (received.message() instanceof Announce announce) {
      seen.add(announce.header());
    } else if (received.message() instanceof Votes votes && longChains != null) {
      if (isActive()) {
        longChains.overhear(votes.ballot());
      }
    } else if (received.message() instanceof Votes votes
        && isActive()
        && echoed.add(List.of(received.peer(), votes.ballot()))
        && dice.percent(echoPercent)) {
      vote(votes.ballot(), List.of(received.peer()));
      if (boasts) {
        process.peers().forEach(peer -> process.send(peer, boast(votes.ballot())));
      }
    }
  }

  /** What is sent in place of what its engine wanted to, if anything. */
  @Nullable Message twist(Message message) {
    boolean lies = isActive() && dice.percent(liePercent);
    return switch (message) {
      case Hello _, Request _ -> message;
      case Status status -> isActive() ? world.lies.twist(status) : status;
      case Justifications answer when lies -> new Justifications(answer.id(), List.of(forgery()));
      case Votes votes when boasts && isActive() -> boast(votes.ballot());
      default -> !isActive() || dice.percent(withholdPercent) ? null : world.lies.twist(message);
    };
  }

  private boolean isActive() {
    return !world.isHealed || outlastsHealing;
  }

  private void scheme() {
    if (!isActive()) {
      return;
    }
    Position now = process.engine.consensus().position();
    Position near = new Position(now.setId(), Math.max(1, now.round() + dice.between(-1, 2)));
    long slot = process.engine.consensus().clock().slot() + dice.oneOf(0, 0, 0, 0, 0, 0, 1, 1, 600);
    if (slot > 0) {
      author(slot);
    }
    if (longChains == null && dice.percent(20)) {
      BlockId target = dice.percent(80) ? dice.recent(seen, 6).id() : nonsense();
      vote(new Ballot(near, dice.oneOf(List.of(VoteKind.values())), target), somePeers());
    }
    if (slot >= 0 && dice.percent(10)) {
      Beat claim =
          new Beat(
              near,
              slot,
              dice.recent(seen, 4).hash(),
              anyChallenge(),
              dice.oneOf(List.of(Beat.Standing.values())));
      Heartbeats beat = new Heartbeats(List.of(signed(claim)));
      somePeers().forEach(peer -> process.send(peer, beat));
    }
    if (slot >= 0) {
      makeRoll(near, slot);
      giveWord(slot + 1);
    }
    process.after(dice.between(1, world.slots(1) / 2), this::scheme);
  }

  /** It tells some peers one thing and some another, and then authors or not regardless (B8.1). */
  private void giveWord(long slot) {
    boolean isAble = dice.percent(70);
    Signature signature = secret.sign(Word.message(world.genesis.hash(), slot, isAble));
    Words words = new Words(List.of(new Word(slot, isAble, secret.key(), signature)));
    somePeers().forEach(peer -> process.send(peer, words));
    world.count("traitors' words");
  }

  /** In its period, any number of rolls, which list only some of those that wait (S7.3). */
  private void makeRoll(Position position, long slot) {
    Consensus consensus = process.engine.consensus();
    ValidatorSet set = consensus.checkpoint().set();
    if (!Roll.makerOf(world.params.periodOf(slot), set).equals(secret.key())) {
      return;
    }
    Stream<Challenge> some =
        consensus.heldHeartbeats().stream()
            .map(held -> held.beat().challenge())
            .filter(_ -> dice.percent(50));
    List<Challenge> values =
        Stream.concat(some, Stream.of(anyChallenge())).sorted().distinct().toList();
    Beat beat =
        new Beat(position, slot, consensus.head().hash(), Challenge.NONE, Beat.Standing.UNTRUSTED)
            .naming(Challenge.fold(values));
    Roll roll = new Roll(signed(beat), values);
    somePeers().forEach(peer -> process.send(peer, roll));
    world.count("traitors' rolls");
  }

  private Heartbeat signed(Beat beat) {
    return new Heartbeat(beat, secret.key(), secret.sign(beat.message(world.genesis.hash())));
  }

  /** An old one may be a claim, which then counts again (S13.1). */
  private Challenge anyChallenge() {
    List<Challenge> old = dice.oneOf(seen).echo();
    return old.isEmpty() ? new Challenge(dice.hash().w0(), 2) : dice.oneOf(old);
  }

  private Votes boast(Ballot ballot) {
    int members = process.engine.consensus().checkpoint().set().size();
    BitSet all = new BitSet();
    all.set(0, members);
    world.count("boasts of votes");
    return Votes.of(ballot, members, all, new BitSet(), List.of());
  }

  private void vote(Ballot ballot, List<PeerId> peers) {
    Checkpoint checkpoint = process.engine.consensus().checkpoint();
    int index = checkpoint.set().indexOf(secret.key());
    if (index >= 0 && ballot.position().setId() == checkpoint.setId()) {
      BitSet self = new BitSet();
      self.set(index);
      byte[] signed = dice.percent(liePercent / 10) ? new byte[0] : ballot.encode();
      Votes votes =
          Votes.of(ballot, checkpoint.set().size(), self, self, List.of(secret.sign(signed)));
      peers.forEach(peer -> process.send(peer, votes));
    }
  }

  /** Any number of blocks in its slot, on any parent: some invalid, some with no body to be had. */
  private void author(long slot) {
    Consensus consensus = process.engine.consensus();
    Header parent = dice.percent(60) ? consensus.head() : dice.recent(seen, 4);
    ValidatorSet authors = consensus.authorsAfter(parent.hash());
    int rank =
        authors == null
            ? -1
            : AuthorSchedule.authors(world.genesis, authors, parent, slot).indexOf(secret.key());
    for (int i = rank < 0 ? 0 : dice.oneOf(0, 1, 1, 2, 6); i > 0; i--) {
      Transaction salt = Transaction.ofContent(dice.hash().toBytes());
      Body body = new Body(List.of(salt));
      UnsealedHeader fields = world.rules.build(parent, slot, rank, body, false);
      if (dice.percent(20)) {
        fields =
            new UnsealedHeader(
                    parent.hash(), fields.number(), dice.hash(), body.root(), slot, rank, null)
                .with(null, fields.seed());
      }
      Header header = fields.seal(secret.sign(fields.sealMessage()));
      boolean withholds = dice.percent(25);
      if (!withholds) {
        process.machine.chain.store(new Block(header, body));
      }
      Announce.Entry entry =
          withholds ? Announce.ShortId.of(header.hash(), salt) : new Announce.Whole(salt);
      somePeers().forEach(peer -> process.send(peer, new Announce(header, List.of(entry))));
      seen.add(header);
      world.count(withholds ? "withheld bodies" : "traitors' blocks");
    }
  }

  /** A justification with one good signature, and the rest its own under others' names. */
  private Justifications.Item forgery() {
    Consensus consensus = process.engine.consensus();
    Header target = dice.recent(seen, 3);
    Ballot ballot = new Ballot(consensus.position(), VoteKind.PRECOMMIT, target.id());
    Signature signature = secret.sign(ballot.encode());
    List<Justification.Precommit> precommits =
        consensus.checkpoint().set().members().stream()
            .map(member -> new Justification.Precommit(target.id(), signature, member))
            .toList();
    world.count("forged justifications");
    return new Justifications.Item(
        target, new Justification(ballot.position().round(), target.id(), precommits, List.of()));
  }

  private BlockId nonsense() {
    Header near = dice.recent(seen, 3);
    return new BlockId(
        dice.percent(50) ? near.hash() : dice.hash(), near.number() + dice.oneOf(1, 2, 100));
  }

  private List<PeerId> somePeers() {
    return process.peers().stream().filter(_ -> dice.percent(50)).toList();
  }
}
