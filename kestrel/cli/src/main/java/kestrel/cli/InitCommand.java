package kestrel.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import kestrel.chain.Blockchain;
import kestrel.cli.genesis.GenesisCheck;
import kestrel.node.Launch;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions.Purpose;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Checks the genesis, loads its state into the data folder, and exits.")
final class InitCommand implements Callable<Integer> {
  @Mixin private ConfigOptions config;

  // Lets keys with no log sign from the start, which a new network needs. Off, since on any other
  // network a key could sign twice. Turn it on once, before a network's first slot. There is no
  // gain to measure. See journal/decisions/signing/freshness-by-challenge.md.
  @Option(
      names = "--launch",
      description =
          "Says that the network is new, and that no key has signed anything on it. Said of any other network, it can cause double signing.")
  private boolean launch;

  // Frees the disk of an archive that is no longer wanted; there is no speed to gain. Off, since no
  // peer gives old states back. Turn it on once, after lowering a setting of [storage] on purpose.
  // See journal/bugs/fixed/archive-pruned-by-one-command.md.
  @Option(
      names = "--discard-history",
      description = "Lets the folder keep only what the settings ask for, though it has kept more.")
  private boolean discardHistory;

  @Override
  public Integer call() throws IOException {
    if (launch && discardHistory) {
      throw new OperatorError("a new network has no history to discard. Give one of the two flags");
    }
    Config settings = config.read();
    Purpose purpose = discardHistory ? Purpose.DISCARD_HISTORY : Purpose.RUN;
    boolean isNewFolder = !Store.exists(settings.chainFolder());
    Header genesis;
    List<String> flaws = List.of();
    try (Blockchain chain = settings.openChain(settings.storeOptions().withPurpose(purpose))) {
      genesis = chain.store().genesis();
      if (chain.store().finalized().number() == 0) {
        flaws = GenesisCheck.flawsOf(genesis, chain.store().state(genesis.hash()));
      } else if (launch) {
        throw new OperatorError("this network has finalized blocks, so it cannot be launched");
      }
    }
    if (!flaws.isEmpty()) {
      // Once slot 0 has begun a chain may be running on it, and its nodes must be able to join.
      if (launch || System.currentTimeMillis() < genesis.params().slotStartMillis(0)) {
        if (isNewFolder) {
          Store.delete(settings.chainFolder());
        }
        throw GenesisCheck.refusal(settings.genesis(), flaws);
      }
      System.err.println(
          "kestrel: unless its network is already running, do not use this genesis:"
              + GenesisCheck.listed(flaws));
    }
    if (launch) {
      new Launch(settings.genesis()).declareInTime(genesis.params());
    }
    System.out.println("Ready, with genesis " + genesis.hash());
    return 0;
  }
}
