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
  /** The key cannot sign now, and so builds no block. */
  public static final class NoSecret extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * Empty if the parent's state asks for none.
   *
   * @throws NoSecret if the key cannot sign
   */
  public Optional<Draw> at(long slot, Function<byte[], byte @Nullable []> parentState) {
    if (StakeRules.of(parentState.apply(StakeRules.KEY)).isEmpty()) {
      return Optional.empty();
    }
    byte[] last = parentState.apply(new ScaleWriter().ascii(":draw:").key(author).toBytes());
    Hash revealed =
        last == null || last.length < Long.BYTES ? Hash.ZERO : secret(new ScaleReader(last).u64());
    return Optional.of(new Draw(revealed, Hash.of(secret(slot).toBytes())));
  }

  private Hash secret(long slot) {
    return Hash.of(
        signer.sign(author, new Statement.Secret(slot)).orElseThrow(NoSecret::new).toBytes());
  }
}
