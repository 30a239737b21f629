package kestrel.protocol.stake;

import java.util.Optional;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;

/** Whatever holds a node's keys. Any thread may ask, and may have to wait. */
public interface StatementSigner {
  /** Empty if the key cannot sign now. */
  Optional<Signature> sign(Key key, Statement statement);
}
