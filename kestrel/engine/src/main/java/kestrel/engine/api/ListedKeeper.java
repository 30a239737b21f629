package kestrel.engine.api;

import java.util.Objects;
import kestrel.crypto.Key;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import org.jspecify.annotations.Nullable;

/**
 * How to find a peer that keeps copies for this node, and what to ask it for (R5.4).
 *
 * @param identity null for one that only the settings name
 * @param address null for a caller that gave none
 * @param mayBePrivate whether a dial may reach a private or loopback host (N5)
 */
public record ListedKeeper(
    @Nullable Key identity, @Nullable Address address, boolean mayBePrivate, CopyName name) {
  /** Stands for the keepers of a list that cannot be read, and so never finishes. */
  public static final ListedKeeper UNKNOWN = new ListedKeeper(null, null, false, CopyName.NOBODY);

  @Override
  public String toString() {
    if (identity == null) {
      return Objects.toString(address, "those of a list that cannot be read");
    }
    return address == null ? "the peer " + identity : identity.brief() + " at " + address;
  }
}
