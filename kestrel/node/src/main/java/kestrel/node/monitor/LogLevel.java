package kestrel.node.monitor;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.List;
import java.util.Locale;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import org.slf4j.LoggerFactory;

/**
 * Changes how much a running node logs, since a stall is when more is wanted, and a restart not.
 */
final class LogLevel {
  private static final List<String> LEVELS = List.of("error", "warn", "info", "debug");

  private LogLevel() {}

  static void addTo(Methods methods) {
    methods.add("tessera_setLogLevel", arguments -> set(arguments.parsed(0, text -> text)));
  }

  /** Gives the level before. */
  private static String set(String level) {
    if (!LEVELS.contains(level.toLowerCase(Locale.ROOT))) {
      throw RpcError.invalidParams("a level is one of " + String.join(", ", LEVELS));
    }
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    Level before = root.getLevel();
    root.setLevel(Level.toLevel(level));
    return before.toString().toLowerCase(Locale.ROOT);
  }
}
