package lab.run.actions;

import java.util.Locale;
import java.util.Optional;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;
import kestrel.wallet.LastBlock;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;

/** Where a voting key and the account that owns it stand, at the head of the furthest node. */
record Seat(Signatory owner, Key voter) {
  enum Standing {
    /** It is in the next epoch's set. */
    ELECTED,
    SEATED,
    UNSEATED,
    SLASHED,
    /** The lock has passed. */
    FREE,
    WITHDRAWN,
    ANY;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private Optional<Staker> staker() throws InterruptedException {
    return owner.read(StorageItem.staker(owner.key().key())).map(Staker::decode);
  }

  boolean is(Standing standing) throws InterruptedException {
    return switch (standing) {
      case ELECTED -> isIn(StorageItem.ELECTED);
      case SEATED -> isIn(StorageItem.VALIDATORS);
      case UNSEATED -> !isIn(StorageItem.VALIDATORS);
      case SLASHED -> staker().filter(staker -> staker.slashed().signum() > 0).isPresent();
      case FREE -> {
        long slot = LastBlock.decode(owner.read(StorageItem.LAST_BLOCK.key()).orElseThrow()).slot();
        long paused =
            owner
                .read(StorageItem.PAUSED.key())
                .map(bytes -> ScaleReader.decode(bytes, ScaleReader::u64))
                .orElse(0L);
        yield staker().filter(staker -> staker.isFreeAt(slot, paused)).isPresent();
      }
      case WITHDRAWN -> staker().isEmpty();
      case ANY -> true;
    };
  }

  private boolean isIn(StorageItem set) throws InterruptedException {
    return owner
        .read(set.key())
        .map(bytes -> ScaleReader.decode(bytes, in -> in.list(ScaleReader::key)).contains(voter))
        .orElse(false);
  }
}
