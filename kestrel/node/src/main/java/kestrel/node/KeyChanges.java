package kestrel.node;

import static java.util.Objects.requireNonNullElseGet;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.node.config.Config;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;

/**
 * Changes a running node's keys (S11.1). The engine says when, since neither F nor a log may move
 * meanwhile, and the thread that signs does the work.
 */
final class KeyChanges {
  private record Asked(KeyChange change, CompletableFuture<KeyChange.Result> result) {}

  private final Config.Validator settings;
  private final NodeWorld world;
  private final Signer signer;
  private final Consumer<Event> events;
  private final Queue<Asked> waiting = new ConcurrentLinkedQueue<>();
  private final RandomGenerator random = new SecureRandom();
  private volatile List<Key> missing = List.of();
  private volatile List<Key> unable = List.of();

  KeyChanges(Config.Validator settings, NodeWorld world, Consumer<Event> events) {
    this.settings = settings;
    this.world = world;
    this.signer = world.signer();
    this.events = events;
    noteAbsentKeys();
  }

  /** Any thread may ask. */
  CompletableFuture<KeyChange.Result> ask(KeyChange change) {
    Asked asked = new Asked(change, new CompletableFuture<>());
    waiting.add(asked);
    events.accept(new Event.KeyChangeWanted());
    return asked.result;
  }

  /** Those that have a log here and were never exported, but that the node has not found. */
  List<Key> missing() {
    return missing;
  }

  /** Those that an operator would expect this node to sign with, though it cannot. */
  List<Key> unable() {
    return unable;
  }

  /** Carries out {@link Effect.ChangeKeys}, on the thread that signs, and gives its answer. */
  Event.KeysChanged makeNext() throws SignerException {
    Asked asked = requireNonNullElseGet(waiting.poll(), KeyChanges::nothing);
    if (!waiting.isEmpty()) {
      events.accept(new Event.KeyChangeWanted());
    }
    try {
      KeyChange.Result result = signer.change(asked.change);
      Map<Key, ClaimSecret> secrets = signer.claimSecrets(result.come());
      if (asked.change instanceof KeyChange.Add) {
        UnreadClaims.in(world.chain().store()).readWhileRunning(signer, secrets);
      }
      noteAbsentKeys();
      asked.result.complete(signer.withPresentLogs(result));
      return changed(result.gone(), secrets);
    } catch (SignerException e) {
      asked.result.completeExceptionally(e);
      if (signer.hasFailed()) {
        throw e;
      }
      return changed(List.of(), Map.of());
    }
  }

  private static Asked nothing() {
    return new Asked(new KeyChange.Look(), new CompletableFuture<>());
  }

  private Event.KeysChanged changed(List<Key> gone, Map<Key, ClaimSecret> come)
      throws SignerException {
    return new Event.KeysChanged(
        gone,
        signer.logs().stream().filter(log -> come.containsKey(log.key())).toList(),
        come,
        Challenge.draw(random),
        signer.peerProofs(world.identity()));
  }

  private void noteAbsentKeys() {
    missing = world.remoteSigner() == null ? signer.missingKeys() : List.of();
    List<Key> retired = signer.retiredKeys();
    boolean hasNone = signer.logs().isEmpty() && retired.isEmpty();
    unable = settings.hasPlaceForKeys() && hasNone ? missing : retired;
  }
}
