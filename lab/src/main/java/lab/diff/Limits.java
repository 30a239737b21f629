package lab.diff;

import java.util.List;
import java.util.function.LongFunction;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.wallet.Call;
import lab.Dice;
import lab.ledger.Sender;
import tools.jackson.databind.JsonNode;

/**
 * Episodes that stand exactly on a limit, and one unit past it. Where the limit lies is learnt from
 * a probe block, on a fork that is then left.
 */
record Limits(Stage stage) {
  private static final int CALLS_TRIED = 4;
  private static final long AMPLE_FUEL = 20_000_000;
  private static final long MAX_CALL_FUEL = 1_000_000_000;
  private static final int BEYOND_THE_STACK = 1000;

  /** The same call with exactly the fuel that it needs, and with one unit less (P9). */
  Branch exactFuel(Branch branch) {
    Dice dice = stage.dice;
    for (int i = 0; i < CALLS_TRIED; i++) {
      Sender sender = dice.oneOf(stage.cast.hoarders);
      Call.Compute call =
          new Call.Compute(
              dice.nextInt(2000),
              dice.nextInt(200),
              dice.nextInt(100),
              (long) dice.nextInt(2) * dice.nextInt(1 << 20),
              AMPLE_FUEL);
      Built probe = stage.extend(empty(branch.fork()).add("trial", sender, call));
      long need = probe.lastReceipt().path("dispatch_fuel").asLong();
      stage.extend(
          empty(branch.fork()).add("fuel one below the need", sender, call.withLimit(need - 1)));
      stage.extend(empty(branch).add("fuel exactly the need", sender, call.withLimit(need)));
    }
    return branch;
  }

  /** Blocks that are full of fuel or of bytes (X3). */
  Branch fullBlocks(Branch branch) {
    fillFuel(branch);
    if (stage.dice.oneIn(8)) {
      fillBytes(branch.fork());
    }
    return branch;
  }

  /** A call that overflows the stack aborts at once, and so burns any limit in no time. */
  private void fillFuel(Branch branch) {
    Sender sender = stage.dice.oneOf(stage.cast.hoarders);
    Call.Compute burn = new Call.Compute(0, BEYOND_THE_STACK, 0, 0, MAX_CALL_FUEL);
    Built probe =
        stage.extend(
            empty(branch.fork())
                .add("trial", sender, burn)
                .add("trial", sender, burn.withLimit(0)));
    long left = params().blockFuel();
    for (JsonNode receipt : probe.result().path("receipts")) {
      left -= receipt.path("admit_fuel").asLong() + receipt.path("dispatch_fuel").asLong();
    }
    Offer over =
        empty(branch.fork())
            .add("trial", sender, burn)
            .add("block fuel one over", sender, burn.withLimit(left + 1));
    exceed("block fuel one over", over);
    stage.extend(
        empty(branch)
            .add("trial", sender, burn)
            .add("block fuel exactly full", sender, burn.withLimit(left)));
  }

  private void fillBytes(Branch branch) {
    Sender sender = stage.dice.oneOf(stage.cast.hoarders);
    int count = params().maxBodyBytes() / Call.MAX_VALUE_BYTES;
    LongFunction<Offer> endingWith =
        lastBytes -> {
          Offer offer = empty(branch.fork());
          for (int i = 1; i < count; i++) {
            offer.add("trial", sender, new Call.Put(new byte[0], new byte[Call.MAX_VALUE_BYTES]));
          }
          return offer.add(
              "last bytes of a block",
              sender,
              new Call.Put(new byte[0], new byte[(int) lastBytes]));
        };
    long tried = Call.MAX_VALUE_BYTES / 2;
    long used = ScaleWriter.compactLength(count);
    for (Transaction transaction : transactionsOf(endingWith.apply(tried))) {
      used += transaction.encodedLength();
    }
    long fitting = tried + params().maxBodyBytes() - used;
    exceed("body one byte over", endingWith.apply(fitting + 1));
    Built full = stage.extend(endingWith.apply(fitting));
    if (full.block().body().encodedLength() == params().maxBodyBytes()) {
      stage.coverage.count("executed: bodies exactly full");
    }
  }

  /** A builder must leave the last candidate out, and a block that has it must be rejected. */
  private void exceed(String label, Offer offer) {
    new Forgeries(stage)
        .offerUnchecked(label, stage.chain.turnAfter(offer.branch()), transactionsOf(offer));
    stage.extend(offer);
  }

  private static List<Transaction> transactionsOf(Offer offer) {
    return offer.sign().stream().map(Offer.Candidate::transaction).toList();
  }

  private Offer empty(Branch branch) {
    return new Offer(stage.chain.genesis().hash(), branch);
  }

  private ChainParams params() {
    return stage.chain.genesis().params();
  }
}
