package lab.run;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.ledger.TrafficMix;
import lab.ledger.Weighted;
import lab.load.IdleSenders;
import lab.load.Ticket;
import lab.record.Recorder;
import lab.scenario.Member;
import lab.scenario.Scenario;
import lab.scenario.Traffic;
import tools.jackson.databind.JsonNode;

/** This host's share of one stream of transactions, from users that nobody else sends for. */
final class Sender {
  private static final int PICKS_PER_DRIFT = 200;
  private static final int REPLAY_UNITS = 5;
  private static final long SIGNING_LEAD_MILLIS = 20;
  private static final long AMPLE_TIP = 1_000_000_000;

  private final Host host;
  private final Traffic stream;
  private final List<LiveNode> nodes;
  private final int hosts;
  private final Random random;
  private final Accounts users;
  private final TrafficMix mix;
  private final Weighted<Traffic.Op> ops = new Weighted<>();
  private final List<SigningKey> followed;
  private final IdleSenders idle;
  private BlockId finalized;

  /** The users are split by stream, then by host, then by the lab's starts on that host. */
  Sender(Host host, Accounts users, Traffic stream, int start) {
    Site site = host.site();
    Scenario scenario = site.scenario();
    List<Member> endpoints = site.plan().endpointsOf(stream);
    Site.Share share = site.shareOf(endpoints);
    int starts = scenario.periods().resumes() + 1;
    int ofStream = users.count() / scenario.streams().size();
    int senders = ofStream / share.of() / starts;
    if (senders < 1) {
      throw new OperatorError(
          "the scenario needs more state.users, so that each host and stream has its own");
    }
    int first =
        scenario.streams().indexOf(stream) * ofStream + (share.place() * starts + start) * senders;
    this.host = host;
    this.stream = stream;
    this.nodes = host.nodesAmong(endpoints);
    this.hosts = share.of();
    this.random = site.plan().random("senders from " + first);
    this.users = users;
    this.finalized = host.genesis().id();
    TrafficMix.Shape shape =
        new TrafficMix.Shape(
            first, senders, scenario.state().fillers(), stream.skew(), PICKS_PER_DRIFT);
    this.mix =
        new TrafficMix(users, site.plan().seed(), host.genesis().hash(), shape, random.nextLong());
    this.idle = new IdleSenders(first, senders);
    stream.ops().forEach((op, weight) -> ops.or(weight, op));
    boolean isPlain = !stream.signing().followsThePrice();
    this.followed =
        IntStream.range(first, isPlain ? first : first + senders).mapToObj(users::signer).toList();
    followed.forEach(sender -> host.load().fees().follow(sender.key(), stream.name()));
  }

  /** Arrivals are Poisson at the peak rate, thinned to the rate of the moment. */
  void run(long untilMillis) throws InterruptedException {
    long genesisMillis = host.site().genesisMillis();
    long endMillis = Math.min(untilMillis, genesisMillis + stream.untilMillis());
    StockWallet wallet = new StockWallet(host, nodes.getFirst(), stream.signing().tipQuotes());
    Bots bots = new Bots(host, stream, followed, nodes);
    double due = (double) Math.max(System.currentTimeMillis(), genesisMillis + stream.fromMillis());
    while ((due += 1e3 * hosts * random.nextExponential() / stream.peakRate()) < endMillis) {
      if (random.nextDouble() * stream.peakRate() < stream.rateAt((long) due - genesisMillis)) {
        TrafficMix.Order order = next();
        long dueMillis = (long) due;
        if (stream.givesUp()) {
          Activities.sleepUntil(dueMillis);
          if (!(idle.take(order) instanceof TrafficMix.Order taken)) {
            host.load().noteUnsent(stream, dueMillis);
            continue;
          }
          order = taken;
        }
        pay(order, dueMillis, wallet, bots);
      }
    }
  }

  private void pay(TrafficMix.Order order, long dueMillis, StockWallet wallet, Bots bots)
      throws InterruptedException {
    switch (stream.signing().kind()) {
      case PLAIN, TILL -> {
        Activities.sleepUntil(dueMillis - SIGNING_LEAD_MILLIS);
        int eraBlocks = stream.signing().eraBlocks();
        BlockId birth = latestFinalized();
        TrafficMix.Order dated =
            eraBlocks == 0 ? order : order.within(Era.mortal(birth, eraBlocks));
        Transaction transaction = mix.sign(dated);
        if (eraBlocks > 0) {
          host.load().nonces().expires(transaction, birth.number() + eraBlocks - 1);
        }
        Activities.sleepUntil(dueMillis);
        send(dated, transaction, dueMillis);
      }
      case STOCK -> {
        Activities.sleepUntil(dueMillis);
        wallet.sign(
            order.draft(), users.signer(order.sender()), signed -> send(order, signed, dueMillis));
      }
      case BOT -> {
        Activities.sleepUntil(dueMillis);
        bots.takeTurn(order.draft().call());
      }
    }
  }

  /** The highest that any of its nodes has told of, even one that is down now. */
  private BlockId latestFinalized() {
    for (LiveNode node : nodes) {
      if (node.watcher().finalized() instanceof BlockId block
          && block.number() > finalized.number()) {
        finalized = block;
      }
    }
    return finalized;
  }

  private TrafficMix.Order next() {
    TrafficMix.Order order = mix.next();
    Draft draft = order.draft();
    Call call =
        switch (ops.draw(random)) {
          case MIX -> draft.call();
          case TRANSFER -> mix.transfer();
          case PAYOUT -> mix.payout();
          case PUT -> put();
          case COMPUTE -> new Call.Compute(stream.loops(), 0, 0, 0, 200_000 + 40L * stream.loops());
          case FAILING ->
              new Call.Batch(List.of(put(), new Call.Transfer(users.key(0), Amounts.MAX, true)));
        };
    return new TrafficMix.Order(
        order.sender(),
        new Draft(draft.genesis(), draft.era(), draft.nonce(), draft.tip() + stream.tip(), call));
  }

  private Call put() {
    byte[] value = new byte[stream.valueBytes()];
    random.nextBytes(value);
    byte[] key = new byte[stream.keyBytes()];
    random.nextBytes(key);
    return new Call.Put(key.length > 0 ? key : Genesis.itemKey(random.nextInt(256)), value);
  }

  private void send(TrafficMix.Order order, Transaction transaction, long dueMillis) {
    Traffic.Noise noise = stream.noise();
    long unitMillis = host.site().unitMillis();
    Key sender = users.key(order.sender());
    if (random.nextDouble() < noise.reordered()) {
      // Held back, so that the sender's later transactions arrive first and leave a gap.
      long delayMillis = random.nextLong(unitMillis);
      Runnable sending =
          () -> host.load().send(transaction, sender, stream, nodes, dueMillis + delayMillis);
      after(delayMillis, host.load().holdBack(sending));
    } else {
      Ticket ticket = host.load().send(transaction, sender, stream, nodes, dueMillis);
      if (stream.givesUp()) {
        var _ = ticket.taken().thenAccept(wasTaken -> idle.release(order.sender(), wasTaken));
      }
      // Never of one held back, which could then be finalized before its wallet knew of it.
      if (random.nextDouble() < noise.duplicate()) {
        submit(anyNode(), transaction);
      }
    }
    if (random.nextDouble() < noise.replayed()) {
      LiveNode node = anyNode();
      after(REPLAY_UNITS * unitMillis, () -> submit(node, transaction));
    }
    if (random.nextDouble() < noise.invalid()) {
      sendInvalid(spoil(order));
    }
    if (noise.rival() > 0 && random.nextDouble() < noise.rival()) {
      host.load().send(rival(order), stream.name(), List.of(anyNode()), false);
    }
  }

  /** The same nonce, with a tip that is one unit higher or lower, or with an ample one. */
  private Transaction rival(TrafficMix.Order order) {
    Draft draft = order.draft();
    long tip = random.nextBoolean() ? draft.tip() ^ 1 : 2 * draft.tip() + AMPLE_TIP;
    return new Draft(draft.genesis(), draft.era(), draft.nonce(), tip, draft.call())
        .sign(users.signer(order.sender()));
  }

  /** A wrong signature, another chain, a sender with no account, or bytes that are no call. */
  private Transaction spoil(TrafficMix.Order order) {
    Draft draft = order.draft();
    SigningKey signer = users.signer(order.sender());
    byte[] bytes = new byte[SigningKey.SEED_BYTES];
    random.nextBytes(bytes);
    return switch (random.nextInt(4)) {
      case 0 -> draft.withSignature(signer.key(), signer.sign(bytes));
      case 1 -> new Draft(Hash.of(bytes), draft.nonce(), draft.call()).sign(signer);
      case 2 -> draft.sign(SigningKey.fromSeed(bytes));
      default -> Transaction.ofContent(bytes);
    };
  }

  private void sendInvalid(Transaction transaction) {
    LiveNode node = anyNode();
    long sent = System.currentTimeMillis();
    submit(node, transaction)
        .whenComplete((_, refusal) ->
            host.record()
                .write(
                    Recorder.answer("transaction", node.name(), sent)
                        .put("hash", transaction.hash().toString())
                        .put("outcome", refusal == null ? "accepted" : "refused")
                        .put("expect", "never")));
  }

  private LiveNode anyNode() {
    List<LiveNode> started =
        host.nodes().stream().filter(node -> node.member().group().starts()).toList();
    List<LiveNode> among = started.isEmpty() ? nodes : started;
    return among.get(random.nextInt(among.size()));
  }

  private static CompletableFuture<JsonNode> submit(LiveNode node, Transaction transaction) {
    return node.noise().call("author_submitExtrinsic", Hex.encode(transaction.encode()));
  }

  private void after(long delayMillis, Runnable task) {
    host.activities()
        .start(
            "noise of " + stream.name(),
            () -> {
              Thread.sleep(delayMillis);
              task.run();
            });
  }
}
