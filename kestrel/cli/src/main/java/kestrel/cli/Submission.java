package kestrel.cli;

import java.time.Duration;
import kestrel.crypto.Hex;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.CallError;
import kestrel.wallet.ProgramEvent;
import kestrel.wallet.StorageItem;

/** Sends a transaction through a node, and waits to see what it did in a finalized block. */
record Submission(RunningNode node, Transaction transaction) {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(500);

  void complete() throws InterruptedException {
    long searched = RemoteBlock.lastFinalized(node).number();
    node.ask("author_submitExtrinsic", Hex.encode(transaction.encode()));
    System.out.println("Sent " + transaction.hash() + ". Waiting for it to be finalized...");
    for (long end = System.nanoTime() + PATIENCE.toNanos(); System.nanoTime() - end < 0; ) {
      Thread.sleep(POLL);
      for (long last = RemoteBlock.lastFinalized(node).number(); searched < last; ) {
        RemoteBlock block = RemoteBlock.numbered(node, ++searched);
        int index = block.indexOf(transaction);
        if (index >= 0) {
          report(block, index);
          return;
        }
      }
    }
    throw new OperatorError(
        "it is not finalized yet, but still may be. Check its effect before you send it again.");
  }

  private static void report(RemoteBlock block, int index) throws InterruptedException {
    byte[] events = block.read(StorageItem.EVENTS.key()).orElseThrow();
    for (ProgramEvent event : ProgramEvent.decodeAll(events)) {
      if (event.transaction() == index && event.kind() == ProgramEvent.Kind.EXTRINSIC_FAILED) {
        throw new OperatorError(
            "it failed in block %d: %s"
                .formatted(block.number(), CallError.of(event).explanation()));
      }
    }
    System.out.println("Done, in block " + block.number() + ".");
  }
}
