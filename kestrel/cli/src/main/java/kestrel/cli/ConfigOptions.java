package kestrel.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import picocli.CommandLine.Option;

/** The flags of every command that acts on one node. */
public final class ConfigOptions {
  private static final String ROOT = "root";

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's TOML file (docs/configuration.md).")
  private Path file;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Overrides a setting, as in --set rpc.listen=127.0.0.1:9945.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  /** For a command that may write to the node's folders. */
  public Config read() {
    Config config = readAsAnyUser();
    if (System.getProperty("user.name").equals(ROOT) && Files.exists(config.data())) {
      String owner = ownerOf(config.data());
      if (!owner.equals(ROOT)) {
        throw new OperatorError(
            "%s belongs to %s, who could not use the files that root would leave there. Run this after: runuser -u %2$s --"
                .formatted(config.data(), owner));
      }
    }
    return config;
  }

  Config readAsAnyUser() {
    return Config.read(file, overrides);
  }

  private static String ownerOf(Path folder) {
    try {
      return Files.getOwner(folder).getName();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
