package lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import kestrel.crypto.SigningKey;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.PeerId;
import lab.Dice;

/**
 * A traitor's way of voting: only in rounds that drag on, and then for the tip of a made-up chain
 * above a block that others have voted for. It may show that to one peer alone.
 */
final class LongChains {
  /** What a node holds of large headers that it has no reason to keep. */
  private static final int HEADERS_A_PUSH = 110;

  private static final int FAR_SLOTS = 100_000;
  private static final List<Challenge> PADDING =
      LongStream.rangeClosed(1, 2000).mapToObj(low -> new Challenge(0, low)).toList();

  private record Shape(int length, List<Challenge> echo) {}

  /** The long ones pass what a node looks ahead, and what a message holds. */
  private static final List<Shape> SHAPES =
      List.of(
          new Shape(3, PADDING),
          new Shape(60, PADDING),
          new Shape(4200, List.of()),
          new Shape(1100, PADDING));

  private final World world;
  private final Dice dice;
  private final SimulatedNode process;
  private final SigningKey secret;
  private final BiConsumer<Ballot, List<PeerId>> voting;
  private final List<Ballot> heard = new ArrayList<>();
  private int costlyChainsLeft = 3;

  LongChains(
      World world,
      SimulatedNode process,
      SigningKey secret,
      BiConsumer<Ballot, List<PeerId>> voting) {
    this.world = world;
    this.dice = world.dice;
    this.process = process;
    this.secret = secret;
    this.voting = voting;
  }

  void overhear(Ballot ballot) {
    Position position = ballot.position();
    if (!position.equals(consensus().position()) || heard.contains(ballot)) {
      return;
    }
    heard.removeIf(earlier -> !earlier.position().equals(position));
    if (heard.isEmpty()) {
      process.after(dice.between(1, 2 * world.params.gossipMillis()), () -> strike(position));
    }
    heard.add(ballot);
  }

  private void strike(Position position) {
    if (!position.equals(consensus().position()) || process.peers().isEmpty()) {
      return;
    }
    Header base = consensus().findHeader(dice.oneOf(heard).target().hash());
    ValidatorSet authors = base == null ? null : consensus().authorsAfter(base.hash());
    if (base == null || authors == null || !authors.contains(secret.key())) {
      return;
    }
    boolean isSplit = heard.stream().filter(each -> each.kind() == VoteKind.PREVOTE).count() > 1;
    VoteKind kind = isSplit && dice.percent(75) ? VoteKind.PREVOTE : VoteKind.PRECOMMIT;
    Shape shape = dice.oneOf(SHAPES);
    if (shape.length > HEADERS_A_PUSH && costlyChainsLeft-- <= 0) {
      return;
    }
    world.note(process.machine, "votes for made-up chains");
    List<PeerId> peers =
        dice.percent(kind == VoteKind.PREVOTE ? 80 : 30)
            ? List.of(dice.oneOf(process.peers()))
            : process.peers();
    List<Header> chain = chainAbove(base, authors, shape);
    push(chain, new Ballot(position, kind, chain.getLast().id()), peers, 0);
  }

  /** Its first block announces a set of the traitor alone, which can then seal any slot. */
  private List<Header> chainAbove(Header base, ValidatorSet authors, Shape shape) {
    long slot = base.slot() + FAR_SLOTS;
    while (!AuthorSchedule.authors(world.genesis, authors, base, slot).contains(secret.key())) {
      slot++;
    }
    int rank = AuthorSchedule.authors(world.genesis, authors, base, slot).indexOf(secret.key());
    ValidatorSet alone = new ValidatorSet(List.of(secret.key()));
    List<Header> chain = new ArrayList<>();
    for (Header parent = base; chain.size() < shape.length; parent = chain.getLast()) {
      UnsealedHeader fields =
          new UnsealedHeader(
              parent.hash(),
              parent.number() + 1,
              dice.hash(),
              dice.hash(),
              slot++,
              chain.isEmpty() ? rank : 0,
              shape.echo,
              null,
              base.seed(),
              null,
              chain.isEmpty() ? alone : null,
              false);
      chain.add(fields.seal(secret.sign(fields.sealMessage())));
    }
    return chain;
  }

  /** Large headers go a part at a time, each with a vote nearby that makes the victims keep it. */
  private void push(List<Header> rest, Ballot last, List<PeerId> peers, int parts) {
    int most = parts == 0 ? 2 * HEADERS_A_PUSH : HEADERS_A_PUSH;
    int count = rest.getFirst().echo().isEmpty() ? rest.size() : Math.min(rest.size(), most);
    for (Header header : rest.subList(0, count)) {
      peers.forEach(peer -> process.send(peer, new Announce(header, null)));
    }
    if (count == rest.size()) {
      voting.accept(last, peers);
      return;
    }
    Position position = last.position();
    long round = Math.max(1, position.round() + (parts < 4 ? 1 : -1));
    VoteKind kind = parts % 2 == 0 ? VoteKind.PREVOTE : VoteKind.PRECOMMIT;
    BlockId tip = rest.get(count - 1).id();
    voting.accept(new Ballot(new Position(position.setId(), round), kind, tip), peers);
    process.after(
        world.params.gossipMillis() / 4,
        () -> push(rest.subList(count, rest.size()), last, peers, parts + 1));
  }

  private Consensus consensus() {
    return process.engine.consensus();
  }
}
