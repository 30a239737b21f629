package lab.bench;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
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
import lab.ledger.Program;
import lab.ledger.Storage;
import lab.ledger.TrafficMix;
import me.tongfei.progressbar.ProgressBar;

/** Builds full blocks on a store, writes them to a file, and has Ordo check each one's root. */
final class BlockMaker implements AutoCloseable {
  private static final int WITNESSES_AT_ONCE = 4;

  private final Store store;
  private final Importer importer;
  private final Accounts validators;
  private final ValidatorSet set;
  private final DataOutputStream out;
  private final WitnessCheck ordo;
  private final ProgressBar bar;
  private final Queue<CompletableFuture<Witness>> witnesses = new ArrayDeque<>();

  BlockMaker(Store store, Workload workload, Path file, int count) throws IOException {
    this.store = store;
    this.importer = new Importer(store, Importer.Options.defaults());
    this.validators = workload.genesis().validators();
    this.set = store.authorsAfter(store.finalized().hash());
    this.out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    this.ordo = new WitnessCheck(Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 8));
    this.bar = Progress.of("Making blocks", count);
  }

  /** Everyday traffic from genesis on. Gives the number of roots that Ordo did not confirm. */
  static int writeChain(Path file, Store store, Workload workload, int count) throws IOException {
    Header tip = store.genesis();
    TrafficMix traffic = workload.traffic(workload.genesis().users(), tip.hash(), workload.seed());
    int size = tip.params().maxTransactions();
    try (BlockMaker maker = new BlockMaker(store, workload, file, count)) {
      var next = CompletableFuture.completedFuture(traffic.take(size));
      for (int i = 0; i < count; i++) {
        List<Transaction> body = next.join();
        next = CompletableFuture.supplyAsync(() -> traffic.take(size));
        Header parent = tip;
        tip = maker.add(parent, parent.slot() + 1, body);
        store.finalize(parent.hash(), null);
      }
      return maker.wrongRoots();
    }
  }

  Header add(Header parent, long slot, List<Transaction> body) throws IOException {
    Key author = Schedule.authors(store.genesis(), set, slot).getFirst();
    Build build = importer.build(parent, slot, 0, author, body);
    if (!(build instanceof Build.Draft draft) || !draft.leftOut().isEmpty()) {
      throw new IllegalStateException("the traffic did not fill the block after " + parent);
    }
    var seal = validators.signer(set.indexOf(author)).sign(draft.header().sealMessage());
    Block block = importer.adopt(draft, draft.header().seal(seal));
    BlockFile.append(out, block);
    witnesses.add(CompletableFuture.supplyAsync(() -> importer.witness(block, author)));
    if (witnesses.size() == WITNESSES_AT_ONCE) {
      ordo.check(witnesses.remove().join());
    }
    bar.step();
    return block.header();
  }

  long nonce(Header at, Key account) {
    return importer.nonce(at, account).orElseThrow();
  }

  boolean runs(Header at, Program program) {
    return Arrays.equals(store.state(at.hash()).get(Storage.CODE.key()), program.code());
  }

  /** Waits for every check. */
  int wrongRoots() {
    while (!witnesses.isEmpty()) {
      ordo.check(witnesses.remove().join());
    }
    return ordo.wrongRoots();
  }

  @Override
  public void close() throws IOException {
    bar.close();
    ordo.close();
    out.close();
  }
}
