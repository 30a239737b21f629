package kestrel.cli;

import java.math.BigInteger;
import java.security.SecureRandom;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.AccountKey;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that signs with an account's key. */
final class SendOptions {
  /**
   * Two runs can be given the same nonce. A random tip below this many units makes their bytes
   * differ, so that neither takes the other's payment for its own. It is too small to buy a place.
   */
  private static final long RANDOM_TIPS = 1 << 22;

  @Mixin private AccountFile account;
  @Mixin private RunningNode node;

  @Option(
      names = "--offline",
      paramLabel = "GENESIS:NONCE",
      description =
          "Asks no node, and prints the transaction for kestrel validator submit."
              + " kestrel validator status prints the value.")
  private @Nullable String offline;

  @Option(
      names = "--tip",
      paramLabel = "TOKENS",
      description = "Pays this much more, to go first when blocks are full.")
  private BigInteger tip = BigInteger.ZERO;

  // Saves waiting for the earlier one to be finalized; that gain was not measured. Off, since
  // running an interrupted command again would then pay twice. Turn it on when the pending
  // transaction is known to be another payment. See
  // journal/bugs/fixed/transfer-command-pays-twice.md.
  @Option(
      names = "--after-pending",
      description = "Signs although an earlier transaction of the account is not finalized yet.")
  private boolean isAfterPending;

  @Nullable RunningNode nodeUnlessOffline() {
    return offline == null ? node : null;
  }

  void send(Call call) throws InterruptedException {
    if (tip.bitLength() > 62) {
      throw new OperatorError("no tip may be that large");
    }
    AccountKey key = account.open();
    String terms = offline != null ? offline : termsOf(key.key(), node);
    if (!terms.matches("0x\\p{XDigit}{64}:\\d{1,9}")) {
      throw new OperatorError("--offline must be the genesis hash, a colon and the next nonce");
    }
    String[] parts = terms.split(":");
    Hash genesis = Hash.fromHex(parts[0]);
    long nonce = Long.parseLong(parts[1]);
    if (offline == null && !isAfterPending) {
      requireNonePending(key.key(), nonce);
    }
    long fullTip =
        tip.longValue() + (offline != null ? 0 : new SecureRandom().nextLong(RANDOM_TIPS));
    Transaction transaction =
        key.sign(new Draft(genesis, Era.immortal(genesis), nonce, fullTip, call));
    if (offline != null) {
      System.out.println(Hex.encode(transaction.encode()));
    } else {
      new Submission(node, transaction).sendNew();
    }
  }

  /** The one that is pending may be this same command's, from a run that was cut short. */
  private void requireNonePending(Key sender, long nextNonce) throws InterruptedException {
    if (nextNonce > RemoteBlock.lastFinalized(node).nonceOf(sender)) {
      throw new OperatorError(
          "nothing was sent, since an earlier transaction of this account may still be finalized."
              + " Wait, and see what it did. To send another all the same, add --after-pending.");
    }
  }

  /** All that signing needs to know of the chain. */
  static String termsOf(Key account, RunningNode node) throws InterruptedException {
    return RemoteBlock.numbered(node, 0).hash()
        + ":"
        + node.ask("system_accountNextIndex", account.toString()).asLong();
  }
}
