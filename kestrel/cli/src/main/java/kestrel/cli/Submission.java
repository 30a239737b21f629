package kestrel.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.execution.TransactionName;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.wallet.Amounts;
import kestrel.wallet.CallError;
import kestrel.wallet.Draft;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NumericNode;

/**
 * Sends a transaction through a node, and waits to see what it did in a finalized block.
 *
 * <p>Whoever is told that it failed will sign it again, with the next nonce. So once it may have
 * reached any node, no trouble ends the wait, and it is called lost only if its rival is named.
 *
 * <p>Each call may reach another node. So blocks are followed by their hashes, down from one that
 * some node has called final: by number, a node that lags could give a block that has lost.
 */
final class Submission {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  /** Outbid, no room, catching up, diverged and behind: that node has not taken it (R3). */
  private static final Set<Integer> REFUSALS = Set.of(1014, 1016, 4001, 4004, 4005);

  private static final int INVALID = 1010;
  private static final int UNCONFIRMED = 4006;

  /** How far back to look for an earlier sending, through a node that has no index. */
  private static final int BLOCKS_SEARCHED_BACK = 64;

  /** From there it goes further back, this far at each poll, for as long as it waits. */
  private static final int OLDER_BLOCKS_PER_POLL = 16;

  /** A node that lacks the state of a younger block than this may only have yet to get it. */
  private static final int BLOCKS_OF_LAG = 64;

  private sealed interface Outcome {}

  /** {@code token} is needed only for what was freed. */
  private record Included(long number, Effects effects, String token) implements Outcome {}

  private record Unread(long number, String why) implements Outcome {}

  private record NotTaken(String why) implements Outcome {}

  private record Beaten(String rival, long number) implements Outcome {}

  private record Unknown(String why) implements Outcome {}

  private record Place(RemoteBlock block, int index) {}

  private final RunningNode node;
  private final Transaction transaction;

  /** The last finalized block that is known not to hold it. */
  private long searched;

  /** Blocks up to this one may hold an earlier sending, and have yet to be searched. */
  private long older;

  /** The next block on the way down to those. */
  private @Nullable RemoteBlock nextOlder;

  private @Nullable Place place;

  private boolean mayBeOut;
  private boolean isAccepted;

  /**
   * The node's head when it first called the transaction invalid, which a block up to it may hold.
   */
  private long invalidAtNumber = Long.MAX_VALUE;

  private String scope = "";
  private String trouble = "no finalized block that was searched holds it";

  Submission(RunningNode node, Transaction transaction) {
    this.node = node;
    this.transaction = transaction;
  }

  /** For one that has just been signed. It is kept in a file for as long as its fate is unknown. */
  void sendNew() throws InterruptedException {
    searched = RemoteBlock.lastFinalized(node).number();
    Path file = saveCopy();
    System.out.println("Signed. If this is cut short, finish it with: " + commandFor(file));
    Outcome outcome = await();
    if (!(outcome instanceof Unknown || outcome instanceof Unread)) {
      file.toFile().deleteOnExit();
    }
    report(outcome, file);
  }

  /** For one that may have been sent before, and even finalized. */
  void sendSigned(Path file) throws InterruptedException {
    Hash genesis = Hash.fromHex(RemoteBlock.numbered(node, 0).hash());
    if (Draft.isSignedForAnother(transaction, genesis)) {
      throw new OperatorError(
          "%s was not signed for this node's chain, %s. Name a node of its own chain, with --rpc"
              .formatted(file, genesis));
    }
    mayBeOut = true;
    JsonNode search =
        node.reply("tessera_findTransaction", transaction.hash().toString()).path("result");
    if (search.hasNonNull("found")) {
      JsonNode found = search.get("found");
      place = placeOf(found.required("block"), found.required("number"), found.required("index"));
    } else if (search.isObject()) {
      searched = search.get("searchedTo").asLong();
      if (search.get("searchedFrom").asLong() > 1) {
        scope =
            " This node searches only from block %d on, so ask an archive too."
                .formatted(search.get("searchedFrom").asLong());
      }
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
    return place == null ? new Unknown(trouble) : new Unread(place.block.number(), trouble);
  }

  private @Nullable Outcome poll() throws InterruptedException {
    if (place == null && !isAccepted && submit() instanceof Outcome refusal) {
      return refusal;
    }
    if (place == null && askFate() instanceof Outcome beaten) {
      return beaten;
    }
    RemoteBlock last = RemoteBlock.lastFinalized(node);
    search(last);
    if (place != null) {
      return read(place, last);
    }
    if (searched < invalidAtNumber || older > 0) {
      return null;
    }
    // The rival may be in a block that became final during this search.
    Outcome beaten = askFate();
    return beaten != null || place != null ? beaten : new Unknown(trouble + scope);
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
    if (reply.at("/error/data/retry_after_millis") instanceof NumericNode millis) {
      System.out.println("The network is busy. Trying again...");
      Thread.sleep(Math.clamp(millis.asLong(0), 0, LONGEST_PAUSE.toMillis()));
      return null;
    }
    if (isFirst && code == INVALID) {
      return new NotTaken(trouble);
    }
    if (isFirst && REFUSALS.contains(code)) {
      // A balancer may have tried another node first.
      return new Unknown(trouble);
    }
    if (code == INVALID) {
      // One that an old block holds would be stale, so no other is worth the long search.
      older = reply.at("/error/data").asString("stale").contains("stale") ? older : 0;
      long head = Long.decode(node.ask("chain_getHeader").required("number").asString());
      invalidAtNumber = Math.min(invalidAtNumber, head);
    }
    return null;
  }

  /** Notes the place if it has used its nonce itself (R1.2). */
  private @Nullable Beaten askFate() throws InterruptedException {
    if (!(TransactionName.inUsualLayout(transaction) instanceof TransactionName name)) {
      return null;
    }
    JsonNode fate =
        node.reply("tessera_nonceFate", name.sender().toString(), name.nonce()).path("result");
    if (!fate.hasNonNull("transaction")) {
      return null;
    }
    String user = fate.get("transaction").asString();
    JsonNode block = fate.required("block");
    if (!user.equals(transaction.hash().toString())) {
      return new Beaten(user, block.required("number").asLong());
    }
    place = placeOf(block.required("hash"), block.required("number"), fate.required("index"));
    return null;
  }

  private Place placeOf(JsonNode hash, JsonNode number, JsonNode index) {
    return new Place(new RemoteBlock(node, hash.asString(), number.asLong(), null), index.asInt());
  }

  private void search(RemoteBlock last) throws InterruptedException {
    RemoteBlock below = searchDown(last, searched);
    searched = Math.max(searched, last.number());
    RemoteBlock from = nextOlder == null ? below : nextOlder;
    if (place == null && older > 0 && from.number() >= older) {
      nextOlder = searchDown(from, Math.max(0, from.number() - OLDER_BLOCKS_PER_POLL));
      older = nextOlder.number();
    }
  }

  /** Searches those above a number, unless the place is known. Gives the next block down. */
  private RemoteBlock searchDown(RemoteBlock from, long above) throws InterruptedException {
    RemoteBlock block = from;
    while (place == null && block.number() > above) {
      RemoteBlock.Search search = block.search(transaction);
      if (search.index() >= 0) {
        place = new Place(block, search.index());
      }
      block = search.parent();
    }
    return block;
  }

  private @Nullable Outcome read(Place found, RemoteBlock last) throws InterruptedException {
    long number = found.block.number();
    JsonNode receipt =
        node.reply("tessera_receipt", transaction.hash().toString()).at("/result/receipt");
    Effects effects = receipt.isObject() ? Effects.ofReceipt(receipt) : null;
    if (effects == null && found.block.isPruned()) {
      trouble = "this node no longer has that block's events. Ask an archive";
      return last.number() - number > BLOCKS_OF_LAG ? new Unread(number, trouble) : null;
    }
    try {
      effects = effects == null ? Effects.ofState(found.block, found.index) : effects;
    } catch (DecodeException _) {
      return new Unread(number, "this version cannot read that block's events");
    }
    return new Included(number, effects, effects.freed() == null ? "" : last.token());
  }

  private void report(Outcome outcome, Path file) {
    switch (outcome) {
      case Included included -> report(included);
      case Unread(long number, String why) ->
          throw new OperatorError(
              ("it was finalized in block %d, but whether it succeeded or failed is unknown: %s"
                      + "\nSigning it again could pay twice. This is safe to repeat, through any"
                      + " node of this chain: %s")
                  .formatted(number, why, commandFor(file)));
      case NotTaken(String why) -> throw new OperatorError("nothing was sent, since " + why);
      case Beaten(String rival, long number) ->
          throw new OperatorError(
              ("it can never be finalized, since another transaction of this account has used its"
                      + " nonce: %s, in block %d. Run the command again that signed this one,"
                      + " unless that one was an earlier try at this.")
                  .formatted(rival, number));
      case Unknown(String why) ->
          throw new OperatorError(
              why
                  + "\nIt may still be finalized, or have been already, so signing it again could"
                  + " pay twice. This is safe to repeat, through any node of this chain: "
                  + commandFor(file));
    }
  }

  private static void report(Included included) {
    long number = included.number;
    Effects effects = included.effects;
    if (effects.failure() != null) {
      throw new OperatorError("it failed in block %d: %s".formatted(number, effects.failure()));
    }
    if (effects.isIdleCancel()) {
      throw new OperatorError(
          "it did nothing in block %d: %s"
              .formatted(number, CallError.NOT_SCHEDULED.explanation()));
    }
    // The program frees no more than is staked, and succeeds all the same.
    if (BigInteger.ZERO.equals(effects.freed())) {
      throw new OperatorError(
          "it is final in block %d, but freed nothing. See the account's stake with: kestrel validator status"
              .formatted(number));
    }
    String result =
        effects.succeeded()
            ? "Done, in block %d."
            : "Final, in block %d. This program does not say whether it succeeded.";
    String freed =
        effects.freed() instanceof BigInteger amount
            ? " It freed " + Amounts.format(amount, included.token) + "."
            : "";
    System.out.println(result.formatted(number) + freed);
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

  private String commandFor(Path file) {
    return "kestrel validator submit " + file + " " + node.options();
  }
}
