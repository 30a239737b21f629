package kestrel.wallet;

import java.math.BigInteger;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** The value at {@link StorageItem#account}. Stake and deposits are {@code reserved}. */
public record AccountState(long nonce, BigInteger free, BigInteger reserved) implements Encodable {
  /** Reference counts that Polkadot's clients expect, and that never change here. */
  private static final byte[] COUNTS = new ScaleWriter().u32(0).u32(1).u32(0).toBytes();

  private static final byte[] UNUSED = new byte[32];
  private static final int BYTES = 80;

  public static AccountState funded(long free, long reserved) {
    return new AccountState(0, BigInteger.valueOf(free), BigInteger.valueOf(reserved));
  }

  public static AccountState decode(byte[] bytes) {
    return ScaleReader.decode(bytes, AccountState::read);
  }

  /**
   * All the money in a stored value, as the program counts it. A value of another size has none.
   */
  public static BigInteger balanceIn(byte[] value) {
    if (value.length != BYTES) {
      return BigInteger.ZERO;
    }
    ScaleReader in = new ScaleReader(value);
    in.skip(Integer.BYTES + COUNTS.length);
    return Amounts.readU128(in).add(Amounts.readU128(in));
  }

  private static AccountState read(ScaleReader in) {
    long nonce = in.u32();
    in.expect(COUNTS, "an account's reference counts");
    AccountState account = new AccountState(nonce, Amounts.readU128(in), Amounts.readU128(in));
    in.expect(UNUSED, "an account's unused fields");
    return account;
  }

  @Override
  public void write(ScaleWriter out) {
    Amounts.writeU128(out.u32(nonce).raw(COUNTS), free);
    Amounts.writeU128(out, reserved).raw(UNUSED);
  }
}
