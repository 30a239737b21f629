package lab.hooks;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.cli.RunCommand;
import kestrel.engine.api.Event;
import kestrel.node.KestrelNode;
import kestrel.node.Surroundings;
import kestrel.node.config.Config;
import kestrel.protocol.block.Challenge;
import kestrel.rpc.json.Methods;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Stands in for {@code kestrel run --config FILE}, when {@link #FILE} lies beside that file. */
public final class HookedKestrel {
  /** Holds the {@code test.} settings, without that prefix, as JSON. */
  public static final String FILE = "test-hooks.json";

  public static final Set<String> SETTINGS =
      Set.of(
          "clock_offset_millis",
          "clock_offset_file",
          "challenge",
          "clock_skips",
          "row_bytes",
          "plant");

  private HookedKestrel() {}

  public static void main(String[] arguments) throws Exception {
    Path file = Path.of(arguments[arguments.length - 1]);
    Config config = Config.read(file, Map.of());
    JsonNode hooks = JsonMapper.shared().readTree(file.resolveSibling(FILE));
    if (hooks.has("plant") && !hooks.get("plant").asString().startsWith(KestrelMutants.PREFIX)) {
      KestrelPlant.plant(hooks.get("plant").asString());
    }
    RunCommand.runUntilStopped(new KestrelNode(config, surroundings(config, hooks, file)));
    System.exit(0);
  }

  private static Surroundings surroundings(Config config, JsonNode hooks, Path file) {
    Surroundings real = Surroundings.real(config);
    String offsetFile = hooks.path("clock_offset_file").asString("");
    ShiftedClock clock =
        new ShiftedClock(
            hooks.path("clock_offset_millis").asLong(0),
            offsetFile.isEmpty() ? null : file.resolveSibling(offsetFile));
    long challenge = hooks.path("challenge").asLong(0);
    return new Surroundings(
        clock,
        challenge == 0 ? real.challenge() : new Challenge(0, challenge),
        real.storage().withRowBytes(hooks.path("row_bytes").asInt(real.storage().rowBytes())),
        hooks.path("clock_skips").asBoolean(false)
            ? (methods, events) -> addSkipping(clock, methods, events)
            : real.moreMethods());
  }

  private static void addSkipping(ShiftedClock clock, Methods methods, Consumer<Event> events) {
    methods.add(
        "test_skipClock",
        arguments -> {
          clock.skip(arguments.number(0, Integer.MAX_VALUE));
          events.accept(new Event.Tick());
          return null;
        });
  }
}
