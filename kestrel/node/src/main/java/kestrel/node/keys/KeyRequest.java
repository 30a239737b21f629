package kestrel.node.keys;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.signer.KeyChange;
import kestrel.signer.KeyMoves;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import org.jspecify.annotations.Nullable;

/**
 * What a command asks of a running node or signer. It names keys, whose secrets the process finds
 * in its own {@link Keystore}.
 *
 * @param history that comes with the keys to add, as S11's file
 * @param purpose of an export
 */
public record KeyRequest(
    Kind kind, List<String> keys, @Nullable String history, @Nullable String purpose) {
  public enum Kind {
    ADD,
    GENERATE,
    EXPORT,
    LIST
  }

  /**
   * @param error why nothing, or not all, was done
   * @param history of the keys that were named, or of all for a list
   */
  record Answer(@Nullable String error, @Nullable String history) {}

  public static KeyRequest of(Kind kind, Collection<Key> keys, @Nullable SigningHistory history) {
    return new KeyRequest(
        kind,
        keys.stream().map(Key::toString).toList(),
        history == null ? null : history.toJson(),
        null);
  }

  public static KeyRequest export(Collection<Key> keys, String purpose) {
    return new KeyRequest(Kind.EXPORT, keys.stream().map(Key::toString).toList(), null, purpose);
  }

  KeyChange toChange(Keystore keystore) throws SignerException {
    List<Key> named = keys.stream().map(Key::fromHex).toList();
    return switch (kind) {
      case ADD ->
          new KeyChange.Add(
              keystore.seedsUnasked(named),
              history == null ? null : SigningHistory.fromJson(history));
      case GENERATE -> new KeyChange.Generate(keystore.seedsUnasked(named));
      case EXPORT -> new KeyChange.Export(named, requireNonNullElse(purpose, KeyMoves.Move.PLAIN));
      case LIST -> new KeyChange.Look();
    };
  }
}
