package lab.diff;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import kestrel.conformance.Json;
import kestrel.conformance.compare.Answers;
import kestrel.conformance.compare.ClientAnswer;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.wallet.AccountState;
import kestrel.wallet.StorageItem;
import lab.Dice;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Grows branches on both targets: one builds a block, and the other imports it. */
final class Chain {
  /** They take turns in streaks, because each change of builder leaves one of them waiting. */
  private static final int MEAN_STREAK = 12;

  /**
   * An import cannot show that the builder wrongly left a candidate out, so at times both build.
   */
  private static final int BLOCKS_PER_DOUBLE_BUILD = 5;

  private final Targets targets;
  private final Header genesis;
  private final Cast cast;
  private final Coverage coverage;
  private final Tally tally;
  private final Dice dice;
  private final Dice roles;
  private TargetProcess builder;

  /**
   * @param dice decide what the blocks are
   * @param roles decide only who is asked what
   */
  Chain(Targets targets, Header genesis, Cast cast, Coverage coverage, Dice dice, Dice roles) {
    this.targets = targets;
    this.genesis = genesis;
    this.cast = cast;
    this.coverage = coverage;
    this.tally = new Tally(coverage);
    this.dice = dice;
    this.roles = roles;
    this.builder = roles.oneOf(targets.both());
  }

  Header genesis() {
    return genesis;
  }

  /** Mostly the next slot, under any rank. Now and then a slot that needs more than 32 bits. */
  Turn turnAfter(Branch branch) {
    long gap = dice.oneIn(5000) ? 1L << 32 : dice.oneOf(1, 1, 1, 2, 7);
    return turnAfter(branch, gap);
  }

  Turn turnAfter(Branch branch, long slots) {
    long slot = branch.head().slot() + slots;
    List<Key> authors = AuthorSchedule.authors(genesis, branch.authors(), branch.head(), slot);
    int rank = dice.nextInt(authors.size());
    Transaction inherent = branch.runsShippedProgram ? timeOf(slot) : null;
    return new Turn(branch.head(), slot, rank, cast.author(authors.get(rank)), inherent);
  }

  /** An unsigned {@code timestamp.set}. */
  private Transaction timeOf(long slot) {
    long millis = genesis.params().genesisMillis() + slot * genesis.params().slotMillis();
    ScaleWriter call = new ScaleWriter().u8(4).u8(9).u8(0);
    if (millis < 1L << 32) {
      return Transaction.ofContent(call.compact(millis).toBytes());
    }
    int size = Long.BYTES - Long.numberOfLeadingZeros(millis) / Byte.SIZE;
    call.u8(4 * (size - 4) + 3).raw(new ScaleWriter().u64(millis).toBytes(), 0, size);
    return Transaction.ofContent(call.toBytes());
  }

  /** Adds a block of the offer to its branch. */
  Built extend(Offer offer) {
    return extend(offer, turnAfter(offer.branch()));
  }

  Built extend(Offer offer, Turn turn) {
    Branch branch = offer.branch();
    List<Offer.Candidate> candidates = offer.sign();
    List<Transaction> transactions = candidates.stream().map(Offer.Candidate::transaction).toList();
    Built built =
        build(turn, transactions)
            .orElseThrow(
                () -> new IllegalStateException("neither target can build on " + branch.head()));
    branch.append(built.block());
    tally.count(candidates, built).forEach(branch::countTransactionOf);
    return built;
  }

  /** Empty if both say that there is no block (X5). */
  Optional<Built> build(Turn turn, List<Transaction> candidates) {
    if (roles.oneIn(MEAN_STREAK)) {
      builder = targets.other(builder);
    }
    ObjectNode request = turn.build(candidates);
    Subject subject = new Subject.Candidates(turn, candidates);
    JsonNode result = targets.ask(builder, request, subject);
    ClientAnswer said = new ClientAnswer(builder.name(), result);
    TargetProcess follower = targets.other(builder);
    if (!Answers.isValid(result)) {
      targets.expect(follower, request, subject, said);
      targets.settle();
      coverage.count("executed: no block, by " + result.path("rule").asString());
      return Optional.empty();
    }
    Block block = Block.decode(Json.bytes(result.path("block")));
    if (roles.oneIn(BLOCKS_PER_DOUBLE_BUILD)) {
      targets.expect(follower, request, subject, said);
      coverage.count("executed: built by both");
    } else {
      ((ObjectNode) result).remove("block");
      ObjectNode importing = Requests.importing(block.encode());
      targets.expect(follower, importing, new Subject.Imported(turn, block), said);
      coverage.count("executed: built by " + builder.name() + ", imported by " + follower.name());
    }
    Built built = new Built(turn, block, result);
    tally.count(built);
    return Optional.of(built);
  }

  /** Offers both a block that neither built, and returns their verdict. */
  JsonNode offer(Turn turn, Block block) {
    return targets.agree(Requests.importing(block.encode()), new Subject.Imported(turn, block));
  }

  /** Asks only the builder, which is the one sure to have the head by now. */
  Optional<byte[]> read(Branch branch, byte[] key) {
    JsonNode answer =
        targets.ask(builder, Requests.read(branch.head(), List.of(key)), new Subject.Whole());
    JsonNode value = answer.path("values").path(0);
    return value.isNull() ? Optional.empty() : Optional.of(Json.bytes(value));
  }

  /** An absent account has nothing. */
  AccountState account(Branch branch, Key key) {
    return read(branch, StorageItem.account(key))
        .map(AccountState::decode)
        .orElse(new AccountState(0, BigInteger.ZERO, BigInteger.ZERO));
  }
}
