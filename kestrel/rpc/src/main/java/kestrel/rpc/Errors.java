package kestrel.rpc;

import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.rpc.json.RpcError;
import kestrel.rpc.json.RpcError.Wait;
import org.jspecify.annotations.Nullable;

/** The errors of R3. */
final class Errors {
  static final int REFUSED = 1010;
  static final int UNCONFIRMED = 4006;
  private static final int CATCHING_UP = 4001;

  /** Subsquid exits at an error, unless its message has these words (R3). */
  private static final String RETRY = "; retry the request as if it had timed out";

  private Errors() {}

  /** For what a stock library asks as it connects, since it never recovers from an error (R3.2). */
  static <T extends @Nullable Object> T onceCaughtUp(Supplier<T> answer) {
    try {
      return answer.get();
    } catch (RpcError error) {
      throw error.code() == CATCHING_UP ? error.after(Wait.UNTIL_CUT_OFF) : error;
    }
  }

  static RpcError refused(String reason) {
    return new RpcError(REFUSED, "Invalid Transaction", reason);
  }

  static RpcError acceptedAlready() {
    return new RpcError(
        1013,
        "Transaction Already Imported",
        "this connection has sent these bytes before, and they run once; to pay again, sign with the next nonce");
  }

  static RpcError outbid(BigInteger neededTip) {
    return new RpcError(
        1014,
        "Priority is too low",
        "another transaction has that nonce; to replace it, sign again with a tip of at least "
            + neededTip);
  }

  static RpcError poolFull(String reason) {
    return new RpcError(1016, "Not taken", reason);
  }

  static RpcError busy(long retryAfterMillis) {
    Map<String, Object> data = new LinkedHashMap<>();
    data.put(
        "reason",
        "the network is busy; send it again later, or sign it with a higher tip, or with a new era if its own ends soon");
    data.put("retry_after_millis", retryAfterMillis);
    return new RpcError(1016, "Not taken", data);
  }

  static RpcError catchingUp() {
    return new RpcError(
        CATCHING_UP,
        "catching up" + RETRY,
        "no block has been finalized since this node started, or by its clock the last has expired");
  }

  static RpcError noNonce() {
    return RpcError.internal("the program gives no nonce for that account");
  }

  static RpcError nonceContested(long nonce) {
    return new RpcError(
        4005,
        "behind",
        "this account's payment with the nonce "
            + Long.toUnsignedString(nonce)
            + " cannot run now, but may on another fork or under another program; ask again later, or sign it again with that nonce");
  }

  static RpcError recalling() {
    return new RpcError(
        4005,
        "behind",
        "this node's data may be old, and it waits for its keepers; ask again, or elsewhere");
  }

  static RpcError askingPeers() {
    return new RpcError(
        4005, "behind", "this node is asking its peers for transactions; ask again");
  }

  static RpcError setUnknown() {
    return new RpcError(4005, "behind", "that set has not begun, as far as this node knows");
  }

  static RpcError indexBehind() {
    return new RpcError(
        4005, "behind", "it may be in a block that this node has yet to read; ask again");
  }

  static RpcError useForgotten() {
    return new RpcError(
        4002, "pruned", "that nonce is used, but this node cannot tell by what; do not pay again");
  }

  static RpcError notHeld() {
    return new RpcError(
            4002,
            "pruned",
            "this node does not have that block: it may have lost, or be yet to arrive")
        .after(Wait.BRIEF);
  }

  static RpcError mayLackBlocks() {
    return new RpcError(
        4005,
        "behind" + RETRY,
        "this node has finalized nothing lately, so others may have that; ask again, or elsewhere");
  }

  static RpcError pruned() {
    return new RpcError(
        4002,
        "pruned",
        "this node does not keep that block; ask an archive that was running by then");
  }

  static RpcError justificationPruned() {
    return new RpcError(4002, "pruned", "that block is final, but this node keeps no proof for it");
  }

  static RpcError unknownBlock(Hash hash) {
    return new RpcError(4003, "block not found", hash.toString()).after(Wait.BRIEF);
  }

  static RpcError diverged() {
    return new RpcError(4004, "diverged", "this node rejected a finalized block and has stopped");
  }

  static RpcError unconfirmed() {
    return new RpcError(
        UNCONFIRMED,
        "not confirmed",
        "no second copy was confirmed in time, but it may still be finalized; send the same bytes again, and sign no new one in its place");
  }

  static RpcError undecided() {
    return new RpcError(
        UNCONFIRMED,
        "not confirmed",
        "it is not final yet, but it may be; send the same bytes again, and sign no new one in its place");
  }

  static RpcError usurped(Hash winner) {
    return new RpcError(
        4007, "another transaction used the nonce", Map.of("transaction", winner.toString()));
  }

  static RpcError unknownAccountSet(List<String> ids) {
    return new RpcError(4008, "unknown account set", ids);
  }

  static RpcError noEvents(long number) {
    return new RpcError(
        4002,
        "pruned",
        "this node has no events of block " + number + "; ask one that executed it and keeps it");
  }

  static RpcError noReceipt(long number) {
    return new RpcError(
        4002,
        "pruned",
        "it ran in block %d, whose events this node lacks; do not pay again, but ask one that executed that block and keeps it"
            .formatted(number));
  }

  static RpcError behind(String reason) {
    return new RpcError(
        4005,
        "behind",
        "this node may lack the latest blocks, and by its own refuses it: " + reason);
  }
}
