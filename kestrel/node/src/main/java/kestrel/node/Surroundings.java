package kestrel.node;

import java.security.SecureRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import kestrel.engine.api.Event;
import kestrel.node.config.Config;
import kestrel.node.loop.Clock;
import kestrel.node.loop.SystemClock;
import kestrel.protocol.block.Challenge;
import kestrel.rpc.json.Methods;
import kestrel.store.api.StoreOptions;

/**
 * What a program that embeds the node may choose for it, and no setting can. The lab runs nodes
 * with wrong clocks in this way.
 *
 * @param moreMethods adds RPC methods, which may post events to the node
 */
public record Surroundings(
    Clock clock,
    Challenge challenge,
    StoreOptions storage,
    BiConsumer<Methods, Consumer<Event>> moreMethods) {
  /** What {@code kestrel run} uses. */
  public static Surroundings real(Config config) {
    return new Surroundings(
        new SystemClock(), Challenge.draw(new SecureRandom()), config.storeOptions(), (_, _) -> {});
  }
}
