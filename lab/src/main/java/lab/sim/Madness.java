package lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import lab.Dice;
import lab.sim.PairPlan.Shape;

/**
 * What a noisy node says to its signer beside the truth, and what the second node of a mad or lying
 * pair says until the world is healed.
 */
final class Madness {
  /** That of its requests to have a vote signed as if it needed no log. */
  static final long FORBIDDEN_ID = 0xffff_ffffL;

  private static final long FAR = 1L << 40;

  /** Past the first set of any chain (F1). */
  private static final long FAR_SET = (1L << 48) + FAR;

  private final World world;
  private final Dice dice;
  private final SimulatedSigner signer;
  private final List<Ballot> signed = new ArrayList<>();
  private final List<Long> sealedSlots = new ArrayList<>(List.of(1L));
  private Challenge run = Challenge.NONE;
  private Progress progress = new Progress("kestrel", false, new Position(0, 1), Hash.ZERO, 0);

  Madness(World world, SimulatedSigner signer) {
    this.world = world;
    this.dice = world.dice;
    this.signer = signer;
  }

  void overhear(SignerMessage message) {
    switch (message) {
      case SignerMessage.Keys keys -> run = keys.run();
      case SignerMessage.Voted(Vote vote) -> signed.add(vote.ballot());
      case SignerMessage.Sealed sealed -> sealedSlots.add(sealed.header().slot());
      default -> {}
    }
  }

  static boolean isFar(Position position) {
    return position.round() >= FAR || position.setId() >= FAR_SET;
  }

  List<SignerMessage> twist(Machine node, SignerMessage message) {
    if (message instanceof Progress told) {
      progress = told;
    }
    return switch (node.quirk) {
      case REPEATS -> Collections.nCopies(dice.oneOf(1, 2, 20), message);
      case FLOODS -> withNoise(message, this::rave);
      case BANS_AT_RANDOM -> withNoise(message, this::anyRefusal);
      default -> lie(node, message);
    };
  }

  private List<SignerMessage> withNoise(SignerMessage message, Supplier<SignerMessage> noise) {
    int count = message instanceof Progress ? dice.oneOf(0, 1, 8) : 0;
    return Stream.concat(Stream.of(message), Stream.generate(noise).limit(count)).toList();
  }

  private List<SignerMessage> lie(Machine node, SignerMessage message) {
    boolean isMad = signer.shape == Shape.MAD;
    if (world.isHealed
        || !(isMad || signer.shape == Shape.LYING)
        || !node.equals(signer.nodes.getLast())) {
      return List.of(message);
    }
    List<SignerMessage> said = new ArrayList<>();
    if (!isMad || !dice.percent(20)) {
      said.add(message);
    }
    while (dice.percent(50)) {
      world.count("mad messages");
      said.addAll(isMad && dice.percent(80) ? List.of(rave()) : lieAboutFloors());
    }
    return said;
  }

  /** It rejoins in a round in which the key has voted, and wishes another vote there. */
  private List<SignerMessage> goBack() {
    Ballot earlier = dice.recent(signed, 40);
    BlockId other = new BlockId(dice.hash(), earlier.target().number());
    return List.of(
        new Progress("kestrel", false, earlier.position(), progress.finalized(), 1),
        new Rejoined(run, dice.oneOf(signer.keys())),
        new Wish.ToVote(new Ballot(earlier.position(), earlier.kind(), other), signer.keys()));
  }

  private List<SignerMessage> lieAboutFloors() {
    if (!signed.isEmpty() && dice.percent(30)) {
      return goBack();
    }
    Position claimed = new Position(progress.position().setId(), dice.percent(50) ? FAR : 1);
    long slot = dice.percent(50) ? FAR : 0;
    return List.of(
        new Rejoined(run, dice.oneOf(signer.keys())),
        dice.percent(50)
            ? progress
            : new Progress("kestrel", false, claimed, progress.finalized(), slot));
  }

  private SignerMessage anyRefusal() {
    return new Answer(
        dice.hash(),
        new Reply.Refusal(dice.percent(50) ? dice.hash() : progress.finalized(), "X3"));
  }

  private SignerMessage rave() {
    return switch (dice.nextInt(7)) {
      case 0, 1 -> new Wish.ToVote(anyBallot(), signer.keys());
      case 2 -> new Wish.ToSeal(dice.oneOf(signer.keys()), anyDraft());
      case 3 -> anyRefusal();
      case 5 ->
          dice.percent(50)
              ? new AskBlock(progress.finalized())
              : new AskVotes(progress.position().setId());
      case 4 ->
          new SignerMessage.Sign(FORBIDDEN_ID, dice.oneOf(signer.keys()), anyBallot().encode());
      default ->
          new SignerMessage.Voted(
              new Vote(
                  anyBallot(),
                  dice.oneOf(signer.keys()),
                  Signature.fromBytes(dice.bytes(Signature.BYTES))));
    };
  }

  /** Against a vote that has been signed, or for this round, the next, or a far one. */
  private Ballot anyBallot() {
    BlockId junk = new BlockId(dice.hash(), dice.nextInt(50));
    if (!signed.isEmpty() && dice.percent(50)) {
      Ballot earlier = dice.recent(signed, dice.oneOf(2, 40));
      return new Ballot(earlier.position(), earlier.kind(), junk);
    }
    Position now = progress.position();
    Position position =
        switch (dice.nextInt(4)) {
          case 0 -> new Position(now.setId(), FAR + dice.nextInt(9));
          case 1 -> new Position(FAR_SET, 1);
          default -> new Position(now.setId(), now.round() + dice.nextInt(2));
        };
    return new Ballot(position, dice.oneOf(List.of(VoteKind.values())), junk);
  }

  private Block anyDraft() {
    long slot = dice.percent(70) ? dice.recent(sealedSlots, 4) : FAR + dice.nextInt(9);
    UnsealedHeader header =
        new UnsealedHeader(dice.hash(), 1, dice.hash(), Body.EMPTY.root(), slot, 0, null);
    return new Block(Wish.ToSeal.draftOf(header), Body.EMPTY);
  }
}
