package lab.bench;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.codec.Header;
import kestrel.codec.Transaction;
import kestrel.crypto.Hash;
import kestrel.store.Store;
import lab.ledger.Accounts;
import lab.ledger.Call;
import lab.ledger.Draft;
import lab.ledger.Program;
import lab.ledger.TrafficMix;

/**
 * The full blocks that a node gets after it was killed: one on F, three that upgrade the program,
 * and then two forks with no transaction in common, of which the first is a block longer.
 */
final class Aftermath {
  static final List<String> UPGRADE_BLOCKS =
      List.of("upgrade_scheduled", "upgrade_enacted", "first_block_after_upgrade");

  /** Clear of the slots of the blocks that were above F. */
  private static final int SLOTS_MISSED = 10;

  private final Workload workload;
  private final Hash genesis;
  private final int blockSize;
  private final BlockMaker maker;
  private final Accounts users;
  private final TrafficMix traffic;
  private final Map<Integer, Long> nonces = new HashMap<>();
  private Header tip;
  private long slot;

  private Aftermath(Store store, Workload workload, BlockMaker maker) {
    this.workload = workload;
    this.genesis = store.genesis().hash();
    this.blockSize = store.genesis().params().maxTransactions();
    this.maker = maker;
    this.users = workload.genesis().users();
    this.tip = store.finalized();
    this.slot = tip.slot() + SLOTS_MISSED;
    this.traffic = workload.traffic(users, genesis, workload.seed() + 1);
  }

  /** Gives the number of roots that Ordo did not confirm. */
  static int write(Path file, Store store, Workload workload, int forkDepth) throws IOException {
    int count = 1 + UPGRADE_BLOCKS.size() + 2 * forkDepth + 1;
    try (BlockMaker maker = new BlockMaker(store, workload, file, count)) {
      new Aftermath(store, workload, maker).make(forkDepth);
      return maker.wrongRoots();
    }
  }

  private void make(int forkDepth) throws IOException {
    grow(1);
    Call upgrade = new Call.Upgrade(Program.V2.code(), tip.number() + 2);
    List<Transaction> body = new ArrayList<>(take(blockSize - 1));
    body.addFirst(new Draft(genesis, 0, upgrade).sign(Accounts.authority(workload.seed())));
    tip = maker.add(tip, ++slot, body);
    grow(2);
    if (!maker.runs(tip, Program.V2)) {
      throw new IllegalStateException("the upgrade did not take place");
    }
    Header root = tip;
    grow(forkDepth + 1);
    tip = root;
    nonces.clear();
    grow(forkDepth);
  }

  private void grow(int blocks) throws IOException {
    for (int i = 0; i < blocks; i++) {
      tip = maker.add(tip, ++slot, take(blockSize));
    }
  }

  private List<Transaction> take(int count) {
    List<Integer> senders = Stream.generate(traffic::nextSender).limit(count).toList();
    nonces.putAll(
        senders.parallelStream()
            .distinct()
            .filter(sender -> !nonces.containsKey(sender))
            .collect(toMap(sender -> sender, sender -> maker.nonce(tip, users.key(sender)))));
    List<TrafficMix.Order> orders = new ArrayList<>();
    for (int sender : senders) {
      long nonce = nonces.merge(sender, 1L, Long::sum) - 1;
      orders.add(new TrafficMix.Order(sender, new Draft(genesis, nonce, traffic.nextCall())));
    }
    return orders.parallelStream().map(traffic::sign).toList();
  }
}
