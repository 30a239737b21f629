package kestrel.node.monitor;

import java.math.BigDecimal;
import kestrel.crypto.Key;
import kestrel.protocol.scale.DecodeException;
import kestrel.store.Store;
import kestrel.store.api.StateGone;
import kestrel.trie.State;
import kestrel.wallet.Amounts;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;

/** What stands behind a voting key, in TSR, as of the finalized block. */
public record StakeReport(String account, BigDecimal bonded, BigDecimal slashed) {
  /** Null if the key is not registered, or the program keeps its stakes in some other way. */
  static @Nullable StakeReport of(Key key, Store store) {
    try {
      State state = store.state(store.finalized().hash());
      if (!(state.get(StorageItem.votingKey(key)) instanceof byte[] registration)) {
        return null;
      }
      Key owner = Registration.decode(registration).owner();
      if (!(state.get(StorageItem.staker(owner)) instanceof byte[] bytes)) {
        return null;
      }
      Staker staker = Staker.decode(bytes);
      return new StakeReport(owner.toString(), Amounts.inTokens(staker.stake()), Amounts.inTokens(staker.slashed()));
    } catch (DecodeException | StateGone _) {
      return null;
    }
  }
}
