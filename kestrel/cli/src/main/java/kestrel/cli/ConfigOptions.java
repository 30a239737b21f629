package kestrel.cli;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.node.config.Config;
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

  public Config read() {
    return Config.read(file, overrides);
  }
}
