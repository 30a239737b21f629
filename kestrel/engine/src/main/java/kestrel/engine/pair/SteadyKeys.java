package kestrel.engine.pair;

import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.SharedValidator;
import kestrel.protocol.pair.SignerMessage.Steady;
import org.jspecify.annotations.Nullable;

/** Spares the wait for a standby to a node that was away while its partner worked on (G8.2). */
final class SteadyKeys {
  private final KeyHolder.Parts parts;
  private final SignerSession session;
  private final Map<Key, SharedValidator> keys;
  private @Nullable Steady own;
  private @Nullable Steady partners;

  /**
   * @param keys in ascending order
   */
  SteadyKeys(KeyHolder.Parts parts, SignerSession session, Map<Key, SharedValidator> keys) {
    this.parts = parts;
    this.session = session;
    this.keys = keys;
  }

  void receive(Steady word) {
    partners = word;
  }

  /** Each connection begins with nothing said. */
  void forget() {
    own = null;
    partners = null;
  }

  /** A partner that is not as far as this node may yet be passed over itself. */
  void endNeedlessWaits() {
    if (partners != null
        && !parts.votes().position().isAfter(partners.position())
        && partners.finalizedSlot() >= finalizedSlot()) {
      for (Key key : partners.keys()) {
        if (keys.get(key) instanceof SharedValidator shared) {
          shared.stopWaitingForStandby();
        }
      }
    }
  }

  void tellIfChanged() {
    long nowMillis = parts.clock().timerMillis();
    keys.values().forEach(shared -> shared.noteTime(nowMillis));
    List<Key> steady =
        keys.entrySet().stream()
            .filter(each -> each.getValue().isSteady(nowMillis))
            .map(Map.Entry::getKey)
            .toList();
    Steady word = new Steady(parts.votes().position(), finalizedSlot(), steady);
    if (session.isOpen() && !word.equals(own)) {
      own = word;
      session.send(word);
    }
  }

  private long finalizedSlot() {
    return parts.tree().finalized().header.slot();
  }
}
