package lab.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.wallet.StorageItem;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.scenario.Member;
import lab.scenario.Plan;
import lab.scenario.Reads;

/** This host's share of one stream of reads, mostly of accounts that are busy just then. */
final class StateReader {
  private static final int RECENT_HEADS = 16;
  private static final int READS_FOR_A_NONCE = 8;

  private final Host host;
  private final Reads reads;
  private final List<LiveNode> nodes;

  /**
   * Being asked for a nonce ends a node's rest (spec R1.1), so only those that take payments are.
   */
  private final Set<LiveNode> doors;

  private final int hosts;
  private final Random random;
  private final List<BlockId> heads = new ArrayList<>();
  private long readsAtDoors;

  StateReader(Host host, Reads reads) {
    Plan plan = host.site().plan();
    List<Member> endpoints = plan.pick(reads.endpoints(), plan.members(), "reads." + reads.name());
    this.host = host;
    this.reads = reads;
    this.nodes = host.nodesAmong(endpoints);
    this.doors =
        plan.scenario().streams().stream()
            .flatMap(stream -> host.nodesAmong(plan.endpointsOf(stream)).stream())
            .collect(toSet());
    this.hosts = host.site().shareOf(endpoints).of();
    this.random = plan.random("reads." + reads.name() + " on " + host.site().host());
  }

  void run(long untilMillis) throws InterruptedException {
    double due = (double) Math.max(System.currentTimeMillis(), host.site().genesisMillis());
    while (!nodes.isEmpty()
        && (due += 1e3 * hosts * random.nextExponential() / reads.rate()) < untilMillis) {
      Activities.sleepUntil((long) due);
      if (nodes.stream().noneMatch(LiveNode::hasStarted)) {
        continue;
      }
      LiveNode node = anyNode();
      if (doors.contains(node)
          && ++readsAtDoors % READS_FOR_A_NONCE == 0
          && host.load().recentSender(ThreadLocalRandom.current()) instanceof Key sender) {
        ask(node).nonce(sender);
      }
      if (reads.explores()) {
        explore(node);
      } else if (random.nextDouble() < reads.best()) {
        ask(node).readAtHead(key());
      } else if (node.watcher().finalized() instanceof BlockId block) {
        askFinalized(node, block);
      }
    }
  }

  /**
   * Any question, about a block that was once some node's head, even to a node that is catching up.
   */
  private void explore(LiveNode node) {
    if (anyNode().watcher().head() instanceof BlockId head) {
      heads.add(head);
    }
    if (heads.isEmpty()) {
      return;
    }
    int among = random.nextBoolean() ? heads.size() : Math.min(heads.size(), RECENT_HEADS);
    BlockId block = heads.get(heads.size() - 1 - random.nextInt(among));
    Questions ask = ask(node);
    switch (random.nextInt(7)) {
      case 0 -> ask.read(block.hash(), key());
      case 1 -> ask.proof(block.hash(), key());
      case 2 -> ask.keys(block.hash(), StorageItem.userData(account()));
      case 3 -> ask.version(block.hash());
      case 4 -> ask.body(block.hash());
      case 5 -> ask.blockHash(block.number());
      default -> ask.nonce(account());
    }
  }

  /** The same question goes to a second node now, and to a third some slots later. */
  private void askFinalized(LiveNode node, BlockId block) {
    byte[] key = key();
    byte[] prefix = StorageItem.userData(account());
    Consumer<LiveNode> question =
        switch (random.nextInt(8)) {
          case 0 -> other -> ask(other).keys(block.hash(), prefix);
          case 1 -> other -> ask(other).blockHash(block.number());
          default -> other -> ask(other).read(block.hash(), key);
        };
    question.accept(node);
    askIfFinal(anyNode(), block, question);
    LiveNode third = anyNode();
    long delayMillis = random.nextLong(20 * host.site().unitMillis());
    CompletableFuture.delayedExecutor(delayMillis, MILLISECONDS)
        .execute(() -> askIfFinal(third, block, question));
  }

  private static void askIfFinal(LiveNode node, BlockId block, Consumer<LiveNode> question) {
    if (node.watcher().finalized() instanceof BlockId reached
        && reached.number() >= block.number()) {
      question.accept(node);
    }
  }

  private byte[] key() {
    if (random.nextDouble() < reads.absent()) {
      return StorageItem.account(Accounts.filler(~host.site().plan().seed(), random.nextLong()));
    }
    return switch (random.nextInt(10)) {
      case 0 -> StorageItem.FEE_TOTAL.key();
      case 1 -> StorageItem.FEE_TOTALS.key();
      case 2, 3 -> StorageItem.userData(account(), Genesis.itemKey(random.nextInt(3)));
      default -> StorageItem.account(account());
    };
  }

  private Key account() {
    return host.load().recentSender(random) instanceof Key sender
        ? sender
        : Accounts.council(host.site().plan().seed()).key(0);
  }

  private LiveNode anyNode() {
    List<LiveNode> started = nodes.stream().filter(LiveNode::hasStarted).toList();
    return started.get(random.nextInt(started.size()));
  }

  private Questions ask(LiveNode node) {
    return new Questions(node.name(), node.endpoint().rpc(), host.record());
  }
}
