package lab.bench;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.codec.Schedule;
import kestrel.codec.Transaction;
import kestrel.codec.ValidatorSet;
import kestrel.codec.Witness;
import kestrel.crypto.Key;
import kestrel.execution.Build;
import kestrel.execution.Importer;
import kestrel.store.Store;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.ledger.TrafficMix;
import me.tongfei.progressbar.ProgressBar;

/** Builds full blocks of everyday traffic on a store, and has Ordo check each one's root. */
final class BlockMaker {
  private static final int WITNESSES_AT_ONCE = 4;

  private final Store store;
  private final Importer importer;
  private final Accounts validators;
  private final ValidatorSet set;
  private final TrafficMix traffic;

  BlockMaker(Store store, Workload workload) {
    Genesis genesis = workload.genesis();
    this.store = store;
    this.importer = new Importer(store, Importer.Options.defaults());
    this.validators = genesis.validators();
    this.set = store.authorsAfter(store.genesis().hash());
    TrafficMix.Shape shape = TrafficMix.Shape.of(workload.users(), workload.fillers());
    this.traffic =
        new TrafficMix(
            genesis.users(), workload.seed(), store.genesis().hash(), shape, workload.seed());
  }

  /** Gives the number of roots that Ordo did not confirm. */
  int write(Path file, int count) throws IOException {
    int checkers = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 8);
    Queue<CompletableFuture<Witness>> witnesses = new ArrayDeque<>();
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
        WitnessCheck ordo = new WitnessCheck(checkers);
        ProgressBar bar = Progress.of("Making blocks", count)) {
      for (int i = 0; i < count; i++) {
        Block block = build(store.finalized());
        BlockFile.append(out, block);
        Key author = author(block.header().slot());
        witnesses.add(CompletableFuture.supplyAsync(() -> importer.witness(block, author)));
        store.finalize(block.hash(), null);
        if (witnesses.size() == WITNESSES_AT_ONCE) {
          ordo.check(witnesses.remove().join());
        }
        bar.step();
      }
      witnesses.forEach(witness -> ordo.check(witness.join()));
      return ordo.wrongRoots();
    }
  }

  private Block build(Header parent) {
    long slot = parent.slot() + 1;
    Key author = author(slot);
    List<Transaction> candidates = traffic.take(store.genesis().params().maxTransactions());
    Build build = importer.build(parent, slot, 0, author, candidates);
    if (!(build instanceof Build.Draft draft) || !draft.leftOut().isEmpty()) {
      throw new IllegalStateException("the traffic did not fill the block after " + parent);
    }
    byte[] message = draft.header().sealMessage();
    return importer.adopt(
        draft, draft.header().seal(validators.signer(set.indexOf(author)).sign(message)));
  }

  private Key author(long slot) {
    return Schedule.authors(store.genesis(), set, slot).getFirst();
  }
}
