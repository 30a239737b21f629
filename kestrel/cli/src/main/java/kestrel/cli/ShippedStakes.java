package kestrel.cli;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.node.monitor.StakeReport;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.wallet.Amounts;
import kestrel.wallet.ProgramEvent;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;

/** Reads stakes as the shipped program keeps them. Under another program it finds none. */
final class ShippedStakes implements StakeReport.Reader {
  @Override
  public @Nullable StakeReport read(Key key, Function<byte[], byte @Nullable []> storage) {
    try {
      if (!(storage.apply(StorageItem.votingKey(key)) instanceof byte[] registration)) {
        return null;
      }
      Registration voter = Registration.decode(registration);
      Key owner = voter.owner();
      if (!(storage.apply(StorageItem.staker(owner)) instanceof byte[] bytes)) {
        return null;
      }
      Staker staker = Staker.decode(bytes);
      boolean wasReleased = voter.freeAt() != 0 && voter.freeAt() != Staker.SERVING;
      return new StakeReport(
          owner.toString(),
          Amounts.inTokens(staker.stake()),
          Amounts.inTokens(staker.slashed()),
          wasReleased && (staker.key().equals(key) || staker.incident() != 0));
    } catch (DecodeException _) {
      return null;
    }
  }

  @Override
  public BigDecimal rewardIn(List<byte[]> events) {
    try {
      return Amounts.inTokens(
          events.stream()
              .flatMap(page -> ProgramEvent.decodeAll(page).stream())
              .filter(event ->
                  event.kind() == ProgramEvent.Kind.DEPOSIT
                      && event.transaction() == ProgramEvent.OF_BLOCK)
              .map(event -> amountOf(new ScaleReader(event.fields())))
              .reduce(BigInteger.ZERO, BigInteger::add));
    } catch (DecodeException _) {
      return BigDecimal.ZERO;
    }
  }

  private static BigInteger amountOf(ScaleReader deposit) {
    deposit.skip(Key.BYTES);
    return Amounts.readU128(deposit);
  }
}
