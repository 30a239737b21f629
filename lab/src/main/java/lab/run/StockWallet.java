package lab.run;

import static java.util.Objects.requireNonNullElse;

import java.util.function.Consumer;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;
import lab.load.FeeQueries;

/**
 * Signs as polkadot.js, polkadot-api and dedot do. It asks for a quote, and then signs with an era
 * that is born in its node's finalized block. It never signs again.
 *
 * @param tipQuotes its tip, as a multiple of the quote
 */
record StockWallet(Host host, LiveNode node, double tipQuotes) {
  static final int ERA_BLOCKS = 64;

  /** A payment that gets no quote is sent without one. */
  void sign(Draft order, SigningKey sender, Consumer<Transaction> send) {
    new FeeQueries(node.endpoint().rpc())
        .quote(dated(order, finalized(), 0))
        .exceptionally(_ -> 0L)
        .thenAcceptAsync(quote -> {
          BlockId birth = finalized();
          Transaction signed = dated(order, birth, (long) (tipQuotes * quote)).sign(sender);
          host.load().nonces().expires(signed, birth.number() + ERA_BLOCKS - 1);
          if (quote > 0) {
            host.load().fees().quoted(signed, quote);
          }
          send.accept(signed);
        });
  }

  private BlockId finalized() {
    return requireNonNullElse(node.watcher().finalized(), host.genesis().id());
  }

  private static Draft dated(Draft order, BlockId birth, long tip) {
    Era era = Era.mortal(birth, ERA_BLOCKS);
    return new Draft(order.genesis(), era, order.nonce(), tip, order.call());
  }
}
