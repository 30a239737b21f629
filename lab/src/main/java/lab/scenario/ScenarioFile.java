package lab.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.protocol.OperatorError;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Reads a scenario's TOML, on top of the file that it names as its base, under any overrides. */
public final class ScenarioFile {
  private static final int MAX_BASES = 8;
  private static final TomlMapper TOML = new TomlMapper();

  private ScenarioFile() {}

  /** Each override is {@code dotted.name=value}. A value that is not TOML is taken as a string. */
  public static ObjectNode read(Path file, List<String> overrides) {
    ObjectNode tree = withBases(file, MAX_BASES);
    if (!tree.has("name")) {
      tree.put("name", file.getFileName().toString().replaceFirst("\\.toml$", ""));
    }
    overrides.forEach(override -> merge(tree, parseOverride(override)));
    return tree;
  }

  private static ObjectNode withBases(Path file, int basesLeft) {
    ObjectNode tree;
    try {
      tree = (ObjectNode) TOML.readTree(Files.readString(file));
    } catch (IOException | JacksonException e) {
      throw new OperatorError("cannot read the scenario " + file + ": " + e.getMessage(), e);
    }
    JsonNode base = tree.remove("base");
    if (base == null) {
      return tree;
    }
    if (basesLeft == 0) {
      throw new OperatorError(file + " is its own base");
    }
    return merge(withBases(file.resolveSibling(base.asString()), basesLeft - 1), tree);
  }

  private static JsonNode parseOverride(String override) {
    String[] parts = override.split("=", 2);
    try {
      return TOML.readTree(override);
    } catch (JacksonException notToml) {
      if (parts.length < 2 || parts[1].startsWith("'")) {
        throw new OperatorError("--set takes name=value, not " + override, notToml);
      }
      return parseOverride(parts[0] + "='" + parts[1] + "'");
    }
  }

  /** Tables merge, {@code false} removes a table, and any other value replaces the old one. */
  private static ObjectNode merge(ObjectNode tree, JsonNode changes) {
    changes.forEachEntry((name, value) -> {
      if (tree.get(name) instanceof ObjectNode table && value.isObject()) {
        merge(table, value);
      } else if (tree.path(name).isObject() && value.equals(BooleanNode.FALSE)) {
        tree.remove(name);
      } else {
        tree.set(name, value);
      }
    });
    return tree;
  }
}
