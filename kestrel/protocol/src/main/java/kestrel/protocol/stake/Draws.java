package kestrel.protocol.stake;

import java.util.Optional;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Draw;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * Makes an author's draws (X12). A secret is the hash of a signature, so it is never stored, and is
 * the same after a restart or on another client.
 */
public record Draws(StatementSigner signer, Key author) {
  /** Empty if the parent's state asks for none, or the key cannot sign. No block needs one. */
  public Optional<Draw> at(long slot, Function<byte[], byte @Nullable []> parentState) {
    if (StakeRules.of(parentState.apply(StakeRules.KEY)).isEmpty()) {
      return Optional.empty();
    }
    byte[] last = parentState.apply(new ScaleWriter().ascii(":draw:").key(author).toBytes());
    Optional<Hash> revealed =
        last == null || last.length < Long.BYTES
            ? Optional.of(Hash.ZERO)
            : secret(new ScaleReader(last).u64());
    return revealed.flatMap(
        earlier -> secret(slot).map(next -> new Draw(earlier, Hash.of(next.toBytes()))));
  }

  private Optional<Hash> secret(long slot) {
    return signer.sign(author, new Statement.Secret(slot)).map(signed -> Hash.of(signed.toBytes()));
  }
}
