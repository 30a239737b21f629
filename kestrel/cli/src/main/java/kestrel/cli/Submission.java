package kestrel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.store.disk.DurableFiles;
import kestrel.wallet.CallError;
import kestrel.wallet.ProgramEvent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends a transaction through a node, and waits to see what it did in a finalized block.
 *
 * <p>Whoever is told that it failed will sign it again, with the next nonce. So once it may have
 * reached any node, no trouble ends the wait, and no message calls it lost.
 */
final class Submission {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(500);

  /** Refused, outbid, no room, catching up, diverged and behind: it was not taken (R3). */
  private static final Set<Integer> REFUSALS = Set.of(1010, 1014, 1016, 4001, 4004, 4005);

  private static final int INVALID = 1010;
  private static final int UNCONFIRMED = 4006;

  /** How far back to look for an earlier sending, through a node that has no index. */
  private static final int BLOCKS_SEARCHED_BACK = 64;

  /** From there it goes further back, this far at each poll, for as long as it waits. */
  private static final int OLDER_BLOCKS_PER_POLL = 16;

  private sealed interface Outcome {}

  private record Included(long number, int index, List<ProgramEvent> events) implements Outcome {}

  private record Forgotten(long number) implements Outcome {}

  private record NotTaken(String why) implements Outcome {}

  private record Beaten() implements Outcome {}

  private record Unknown(String why) implements Outcome {}

  private record Spend(Key sender, long nonce) {}

  private final RunningNode node;
  private final Transaction transaction;

  /** The last finalized block that is known not to hold it. */
  private long searched;

  /** The last block before the search that may still hold it, or 0. */
  private long older;

  /** Given only if no block before the search can hold it, so that a used nonce proves a rival. */
  private @Nullable Spend spend;

  private boolean mayBeOut;
  private boolean isAccepted;

  /**
   * The node's head when it first called the transaction invalid, which a block up to it may hold.
   */
  private long invalidAtNumber = Long.MAX_VALUE;

  private String trouble = "no finalized block that was searched holds it";

  Submission(RunningNode node, Transaction transaction) {
    this.node = node;
    this.transaction = transaction;
  }

  /** For one that has just been signed. It is kept in a file for as long as its fate is unknown. */
  void sendNew(Key sender, long nonce) throws InterruptedException {
    spend = new Spend(sender, nonce);
    searched = RemoteBlock.lastFinalized(node).number();
    Path file = saveCopy();
    System.out.println("Signed. If this is cut short, finish it with: " + commandFor(file));
    Outcome outcome = await();
    if (!(outcome instanceof Unknown)) {
      file.toFile().deleteOnExit();
    }
    report(outcome, file);
  }

  /** For one that may have been sent before, and even finalized. */
  void sendSigned(Path file) throws InterruptedException {
    mayBeOut = true;
    JsonNode search =
        node.reply("tessera_findTransaction", transaction.hash().toString()).path("result");
    if (search.hasNonNull("found")) {
      searched = search.at("/found/number").asLong() - 1;
    } else if (search.isObject()) {
      searched = search.get("searchedTo").asLong();
    } else {
      searched = Math.max(0, RemoteBlock.lastFinalized(node).number() - BLOCKS_SEARCHED_BACK);
      older = searched;
    }
    report(await(), file);
  }

  private Outcome await() throws InterruptedException {
    long end = System.nanoTime() + PATIENCE.toNanos();
    for (; System.nanoTime() - end < 0; Thread.sleep(POLL)) {
      try {
        if (poll() instanceof Outcome outcome) {
          return outcome;
        }
      } catch (OperatorError noAnswer) {
        // The node may be paused or restarting, and may come back without what it had accepted.
        isAccepted = false;
        trouble = String.valueOf(noAnswer.getMessage());
      }
    }
    return new Unknown(trouble);
  }

  private @Nullable Outcome poll() throws InterruptedException {
    if (!isAccepted && submit() instanceof Outcome refusal) {
      return refusal;
    }
    if (search() instanceof Outcome found) {
      return found;
    }
    return searched >= invalidAtNumber && older == 0 ? new Unknown(trouble) : searchOlder();
  }

  private @Nullable Outcome submit() throws InterruptedException {
    boolean isFirst = !mayBeOut;
    mayBeOut = true;
    JsonNode reply = node.reply("author_submitExtrinsic", Hex.encode(transaction.encode()));
    if (reply.has("result")) {
      isAccepted = true;
      invalidAtNumber = Long.MAX_VALUE;
      trouble = "no finalized block that was searched holds it";
      System.out.println("Sent " + transaction.hash() + ". Waiting for it to be finalized...");
      return null;
    }
    int code = reply.at("/error/code").asInt(0);
    trouble =
        code == UNCONFIRMED
            ? "the node has it, but no peer has confirmed a copy"
            : "the node refuses it: " + reply.path("error");
    if (isFirst && REFUSALS.contains(code)) {
      return new NotTaken(trouble);
    }
    if (code == INVALID) {
      // One that an old block holds would be stale, so no other is worth the long search.
      older = reply.at("/error/data").asString("stale").contains("stale") ? older : 0;
      long head = Long.decode(node.ask("chain_getHeader").required("number").asString());
      invalidAtNumber = Math.min(invalidAtNumber, head);
    }
    return null;
  }

  private @Nullable Outcome search() throws InterruptedException {
    RemoteBlock last = RemoteBlock.lastFinalized(node);
    for (; searched < last.number(); searched++) {
      if (lookIn(searched + 1) instanceof Outcome found) {
        return found;
      }
    }
    return spend != null && last.nonceOf(spend.sender()) > spend.nonce() ? new Beaten() : null;
  }

  private @Nullable Outcome searchOlder() throws InterruptedException {
    for (long end = Math.max(0, older - OLDER_BLOCKS_PER_POLL); older > end; older--) {
      if (lookIn(older) instanceof Outcome found) {
        return found;
      }
    }
    return null;
  }

  private @Nullable Outcome lookIn(long number) throws InterruptedException {
    RemoteBlock block = RemoteBlock.numbered(node, number);
    int index = block.indexOf(transaction);
    if (index < 0) {
      return null;
    }
    return block.isPruned() ? new Forgotten(number) : new Included(number, index, block.events());
  }

  private static void report(Outcome outcome, Path file) {
    switch (outcome) {
      case Included(long number, _, List<ProgramEvent> events) when events.isEmpty() ->
          System.out.println(
              "Final, in block " + number + ". This program does not say whether it succeeded.");
      case Included(long number, int index, List<ProgramEvent> events) -> {
        for (ProgramEvent event : events) {
          if (event.transaction() == index && event.kind() == ProgramEvent.Kind.EXTRINSIC_FAILED) {
            throw new OperatorError(
                "it failed in block %d: %s".formatted(number, CallError.of(event).explanation()));
          }
        }
        System.out.println("Done, in block " + number + ".");
      }
      case Forgotten(long number) ->
          throw new OperatorError(
              ("it was finalized in block %d, and may well have succeeded, but this node no longer"
                      + " has that block's events. Ask an archive before you sign it again.")
                  .formatted(number));
      case NotTaken(String why) -> throw new OperatorError("nothing was sent, since " + why);
      case Beaten() ->
          throw new OperatorError(
              "it can never be finalized, since another transaction of this account has used its"
                  + " nonce. Run the command again, unless that one was an earlier try at this.");
      case Unknown(String why) ->
          throw new OperatorError(
              why
                  + "\nIt may still be finalized, or have been already, so signing it again could"
                  + " pay twice. This is safe to repeat, through any node: "
                  + commandFor(file));
    }
  }

  /** Only these bytes can finish the payment safely, so they must outlast a power cut. */
  private Path saveCopy() {
    Path file = Config.userFolder().resolve("unfinished/" + transaction.hash() + ".txt");
    try {
      DurableFiles.writePrivate(file, Hex.encode(transaction.encode()) + "\n");
      return file;
    } catch (IOException e) {
      throw new OperatorError(
          "nothing was sent, since no copy of it could be saved: "
              + e
              + ". Set XDG_STATE_HOME to a folder that you can write to, and that a reboot keeps.",
          e);
    }
  }

  private static String commandFor(Path file) {
    return "kestrel validator submit " + file;
  }
}
