package lab.run.actions;

import java.util.Locale;
import java.util.Optional;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;
import lab.ledger.LastBlock;
import lab.ledger.Staker;
import lab.ledger.Storage;

/**
 * Where a voting key and the account that owns it stand, at the head of the first node to answer.
 */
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
    return owner.read(Storage.staker(owner.key().key())).map(Staker::decode);
  }

  boolean is(Standing standing) throws InterruptedException {
    return switch (standing) {
      case ELECTED -> isIn(Storage.ELECTED);
      case SEATED -> isIn(Storage.VALIDATORS);
      case UNSEATED -> !isIn(Storage.VALIDATORS);
      case SLASHED -> staker().filter(staker -> staker.slashed().signum() > 0).isPresent();
      case FREE -> {
        long slot = LastBlock.decode(owner.read(Storage.LAST_BLOCK.key()).orElseThrow()).slot();
        yield staker().filter(staker -> staker.isFreeAt(slot)).isPresent();
      }
      case WITHDRAWN -> staker().isEmpty();
      case ANY -> true;
    };
  }

  private boolean isIn(Storage set) throws InterruptedException {
    return owner
        .read(set.key())
        .map(bytes -> ScaleReader.decode(bytes, in -> in.list(ScaleReader::key)).contains(voter))
        .orElse(false);
  }
}
