package kestrel.node;

import kestrel.node.run.Chain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "init", description = "Loads the genesis state into the data folder, and exits.")
final class InitCommand implements Runnable {
  @Mixin private ConfigOptions config;

  @Override
  public void run() {
    try (Chain chain = Chain.open(config.read())) {
      System.out.println("Ready, with genesis " + chain.store().genesis().hash());
    }
  }
}
