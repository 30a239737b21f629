package lab.run;

import static java.util.Objects.requireNonNullElse;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;
import lab.load.FeeQueries;
import lab.network.RpcClient;
import lab.scenario.Traffic;

/**
 * A flood's senders, who take turns. Each signs at the head's price unless that is over the budget,
 * watches nothing, and after a refusal uses the same nonce in its next turn.
 */
final class Bots {
  /** With a sixteenth of the old tip, this is enough to replace (spec X11). */
  private static final long MIN_RAISE = 10_000_000;

  private record Terms(double price, long tip) {}

  private static final class Bot {
    final SigningKey key;
    final RpcClient node;

    /** By nonce, how each accepted transaction was last signed. */
    final List<Terms> signedAt = new ArrayList<>();

    /** While it is set, only the thread that gets the answer touches the prices. */
    volatile boolean awaitsAnswer;

    Bot(SigningKey key, RpcClient node) {
      this.key = key;
      this.node = node;
    }
  }

  private final Host host;
  private final LiveNode followed;
  private final Traffic stream;
  private final List<Bot> bots = new ArrayList<>();
  private int turn;
  private BlockId head;
  private BlockId birth;
  private double price = 1;
  private long tip;

  Bots(Host host, Traffic stream, List<SigningKey> keys, List<LiveNode> nodes) {
    this.host = host;
    this.stream = stream;
    this.head = host.genesis().id();
    this.birth = head;
    this.tip = stream.tip();
    this.followed = nodes.getFirst();
    List<RpcClient> clients =
        IntStream.range(0, stream.signing().addresses())
            .mapToObj(Bots::address)
            .flatMap(source -> nodes.stream().map(node -> node.endpoint().rpc().from(source)))
            .toList();
    keys.forEach(key -> bots.add(new Bot(key, clients.get(bots.size() % clients.size()))));
  }

  /** Never that of the wallets, since a node shares itself by address (R4). */
  private static InetAddress address(int index) {
    return InetAddress.ofLiteral("127.%d.%d.2".formatted(index / 256, index % 256));
  }

  void takeTurn(Call call) {
    followHead(call);
    Bot bot = bots.get(turn++ % bots.size());
    if (bot.awaitsAnswer || price > stream.signing().budget()) {
      return;
    }
    int nonce = nextNonce(bot);
    Terms signedAt = new Terms(price, tipFor(bot, nonce));
    Era era = Era.mortal(birth, StockWallet.ERA_BLOCKS);
    Draft draft = new Draft(host.genesis().hash(), era, nonce, signedAt.tip, call);
    bot.awaitsAnswer = true;
    bot.node
        .call("author_submitExtrinsic", Hex.encode(draft.sign(bot.key).encode()))
        .whenComplete((_, refusal) -> {
          if (nonce < bot.signedAt.size()) {
            bot.signedAt.set(nonce, signedAt);
          } else if (refusal == null) {
            bot.signedAt.add(signedAt);
          }
          bot.awaitsAnswer = false;
          host.load().fees().offered(stream.name(), refusal == null);
        });
  }

  private long tipFor(Bot bot, int nonce) {
    if (nonce == bot.signedAt.size()) {
      return tip;
    }
    long last = bot.signedAt.get(nonce).tip;
    return Math.max(tip, last + Math.max(MIN_RAISE, last / 16));
  }

  /** That of its first waiting transaction at an old price if it signs again, or else a new one. */
  private int nextNonce(Bot bot) {
    int next = bot.signedAt.size();
    int nonce =
        stream.signing().signsAgain() ? host.load().fees().finalizedOf(bot.key.key()) : next;
    while (nonce < next && bot.signedAt.get(nonce).price == price) {
      nonce++;
    }
    return Math.min(nonce, next);
  }

  /** That of the first node. Another that lacks it yet refuses, which only costs a bot its turn. */
  private void followHead(Call call) {
    BlockId newest = requireNonNullElse(followed.watcher().head(), head);
    if (!newest.equals(head)) {
      try {
        FeeQueries fees = new FeeQueries(followed.endpoint().rpc());
        long quote = fees.quote(new Draft(host.genesis().hash(), 0, call)).join();
        tip = stream.tip() + (long) (stream.signing().tipQuotes() * quote);
        price = fees.priceAt(newest.hash());
        birth = birthFor(newest);
        head = newest;
      } catch (CompletionException downOrCatchingUp) {
        // The next turn asks again.
      }
    }
  }

  private BlockId birthFor(BlockId newest) {
    long number = Math.max(0, newest.number() - stream.signing().backdates());
    if (number == newest.number()) {
      return newest;
    }
    String hash = followed.endpoint().rpc().call("chain_getBlockHash", number).join().asString();
    return new BlockId(Hash.fromHex(hash), number);
  }
}
