package lab.bench;

import static java.util.stream.Collectors.toConcurrentMap;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import kestrel.chain.BlockImporter;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.BuildResult;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Receipt;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.Witness;
import kestrel.store.Store;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.StorageItem;
import lab.ledger.Payer;
import lab.ledger.TrafficMix;
import me.tongfei.progressbar.ProgressBar;

/** Builds full blocks on a store, writes them to a file, and has Ordo check each one's root. */
final class BlockMaker implements AutoCloseable {
  record Order(Payer sender, Call call) {}

  private static final int WITNESSES_AT_ONCE = 4;

  private final Store store;
  private final BlockImporter importer;
  private final Committee committee;
  private final DataOutputStream out;
  private final WitnessCheck ordo;
  private final ProgressBar bar;
  private final Queue<CompletableFuture<Witness>> witnesses = new ArrayDeque<>();

  BlockMaker(Store store, Workload workload, Path file, int count) throws IOException {
    this.store = store;
    this.importer = new BlockImporter(store, ExecutionOptions.defaults());
    this.committee = new Committee(workload, store.genesis());
    // Another folder may share the old file, by a hard link.
    Files.deleteIfExists(file);
    this.out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    this.ordo = new WitnessCheck(Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 8));
    this.bar = Progress.of("Making blocks", count);
  }

  /** Everyday traffic from genesis on. Gives the number of roots that Ordo did not confirm. */
  static int writeChain(Path file, Store store, Workload workload, int count) throws IOException {
    Header tip = store.genesis();
    TrafficMix traffic = workload.traffic(workload.genesis().users(), tip.hash(), workload.seed());
    int size = workload.blockSize(tip.params());
    try (BlockMaker maker = new BlockMaker(store, workload, file, count)) {
      var next = CompletableFuture.completedFuture(traffic.take(size));
      for (int i = 0; i < count; i++) {
        List<Transaction> body = next.join();
        next = CompletableFuture.supplyAsync(() -> traffic.take(size));
        Header parent = tip;
        tip = maker.add(parent, maker.committee.slotAfter(parent.slot()), body);
        store.finalize(parent.hash(), null);
      }
      return maker.wrongRoots();
    }
  }

  Committee committee() {
    return committee;
  }

  /** Imports a block that was made earlier, unless the store has it. */
  void take(Block block) {
    if (!store.hasState(block.hash())) {
      importer.importBlock(block);
    }
  }

  Header add(Header parent, long slot, List<Transaction> body) throws IOException {
    BuildResult.Draft draft = draft(parent, slot, body);
    if (!draft.leftOut().isEmpty()) {
      throw new IllegalStateException("the traffic did not fit the block after " + parent);
    }
    return keep(draft);
  }

  /**
   * A block of as many of these as fit. If one ended otherwise, it would not cost what was meant.
   */
  Header fill(Header parent, long slot, List<Transaction> candidates, Receipt.Outcome meant)
      throws IOException {
    BuildResult.Draft draft = draft(parent, slot, candidates);
    List<Receipt> receipts = draft.verdict().receipts();
    if (receipts.isEmpty()) {
      throw new IllegalStateException("no call was admitted: " + draft.leftOut().getFirst());
    }
    for (Receipt receipt : receipts) {
      if (receipt.outcome() != meant) {
        throw new IllegalStateException(
            "call %d of the block after %s did not end as meant: %s, with the output %s"
                .formatted(
                    receipts.indexOf(receipt),
                    parent,
                    receipt.outcome(),
                    Hex.encode(receipt.output())));
      }
    }
    return keep(draft);
  }

  /** A block that fails only the last step of its execution. */
  void addWithWrongRoot(Header parent, long slot, List<Transaction> candidates) throws IOException {
    BlockFile.append(out, committee.sealWithWrongRoot(parent, draft(parent, slot, candidates)));
    bar.step();
  }

  private BuildResult.Draft draft(Header parent, long slot, List<Transaction> candidates) {
    if (importer.build(parent, slot, 0, committee.author(slot), candidates)
        instanceof BuildResult.Draft draft) {
      return draft;
    }
    throw new IllegalStateException("no block can follow " + parent);
  }

  /** Each block echoes its own number, which a measured node can be given as its challenge. */
  private Header keep(BuildResult.Draft draft) throws IOException {
    Key author = committee.author(draft.header().slot());
    Block block =
        importer.adopt(
            draft,
            committee.seal(
                draft.header().echoing(List.of(new Challenge(0, draft.header().number())))));
    BlockFile.append(out, block);
    witnesses.add(CompletableFuture.supplyAsync(() -> importer.witness(block, author)));
    if (witnesses.size() == WITNESSES_AT_ONCE) {
      ordo.check(witnesses.remove().join());
    }
    bar.step();
    return block.header();
  }

  /** Signs calls for a child of this block, each with its sender's next nonce. */
  List<Transaction> sign(Header parent, List<Order> orders) {
    Map<Key, Long> nonces =
        orders.parallelStream()
            .map(order -> order.sender.key())
            .distinct()
            .collect(toConcurrentMap(sender -> sender, sender -> nonce(parent, sender)));
    List<Draft> drafts = new ArrayList<>();
    for (Order order : orders) {
      long nonce = nonces.merge(order.sender.key(), 1L, Long::sum) - 1;
      drafts.add(new Draft(store.genesis().hash(), nonce, order.call));
    }
    return IntStream.range(0, orders.size())
        .parallel()
        .mapToObj(i -> orders.get(i).sender.sign(drafts.get(i)))
        .toList();
  }

  boolean hasAccount(Header at, Key account) {
    return store.state(at.hash()).contains(StorageItem.account(account));
  }

  long nonce(Header at, Key account) {
    return importer.nonce(at, account).orElseThrow();
  }

  boolean runs(Header at, byte[] code) {
    return Arrays.equals(store.state(at.hash()).get(StorageItem.CODE.key()), code);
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
