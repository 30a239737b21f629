package kestrel.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "identity",
    description = "Prints the key by which a node or signer is known, making it if need be.")
final class IdentityCommand implements Callable<Integer> {
  @Mixin private ConfigOptions config;

  @Override
  public Integer call() throws IOException {
    System.out.println(config.read().identity().key());
    return 0;
  }
}
