package kestrel.cli.genesis;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Queue;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.StorageItem;

/**
 * Adds the sum of all balances to a first state, if its program keeps that sum. The program would
 * otherwise spend its first blocks counting. It takes one pass, since the code and the accounts
 * come before the sum in key order.
 */
public final class TotalIssuance implements Iterator<KeyValue> {
  private static final int FIRST_VERSION = 6;
  private static final byte[] KEY = StorageItem.TOTAL_ISSUANCE.key();
  private static final byte[] CODE = StorageItem.CODE.key();
  private static final byte[] ACCOUNTS = StorageItem.ACCOUNT.key();

  private final Iterator<KeyValue> pairs;
  private final Queue<KeyValue> ready = new ArrayDeque<>();
  private BigInteger sum = BigInteger.ZERO;
  private boolean isOwed;

  /** The pairs ascend. A sum that is among them is replaced. */
  public TotalIssuance(Iterator<KeyValue> pairs) {
    this.pairs = pairs;
  }

  /** What the pair adds to the sum. */
  static BigInteger balanceIn(byte[] key, byte[] value) {
    int size = ACCOUNTS.length;
    boolean isAccount = key.length > size && Arrays.equals(key, 0, size, ACCOUNTS, 0, size);
    return isAccount ? AccountState.balanceIn(value) : BigInteger.ZERO;
  }

  @Override
  public boolean hasNext() {
    while (ready.isEmpty() && pairs.hasNext()) {
      take(pairs.next());
    }
    if (ready.isEmpty() && isOwed) {
      addSum();
    }
    return !ready.isEmpty();
  }

  @Override
  public KeyValue next() {
    var _ = hasNext();
    return ready.remove();
  }

  private void take(KeyValue pair) {
    sum = sum.add(balanceIn(pair.key(), pair.value()));
    if (Arrays.equals(pair.key(), CODE)) {
      isOwed = GenesisCheck.shippedVersionOf(pair.value()) >= FIRST_VERSION;
    }
    if (isOwed && State.KEY_ORDER.compare(pair.key(), KEY) > 0) {
      addSum();
    }
    if (!Arrays.equals(pair.key(), KEY)) {
      ready.add(pair);
    }
  }

  private void addSum() {
    ready.add(new KeyValue(KEY, Amounts.writeU128(new ScaleWriter(), sum).toBytes()));
    isOwed = false;
  }
}
