package kestrel.cli;

import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.node.monitor.StakeReport;
import kestrel.protocol.scale.DecodeException;
import kestrel.wallet.Amounts;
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
}
