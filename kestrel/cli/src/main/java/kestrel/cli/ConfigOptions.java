package kestrel.cli;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.node.config.Config;
import kestrel.node.config.Ownership;
import picocli.CommandLine.Option;

/** The flags of every command that acts on one node. */
public final class ConfigOptions {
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
    Ownership.refuseRootIfAnothers(config.data());
    Ownership.refuseRootIfAnothers(config.validator().mirror());
    return config;
  }

  Config readAsAnyUser() {
    return Config.read(file, overrides);
  }
}
