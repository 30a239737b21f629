package kestrel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import kestrel.chain.Blockchain;
import kestrel.chain.HighestFinalized;
import kestrel.crypto.Hash;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.statesync.FirstPeers;
import kestrel.statesync.NamedPeers;
import kestrel.statesync.NetworkSyncPeers;
import kestrel.statesync.Pacing;
import kestrel.statesync.StateSync;
import kestrel.statesync.ValidatorSetProof;
import kestrel.store.SnapshotFile;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoreOptions.Purpose;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "join",
    description = {
      "Fetches a recent finalized state from peers, instead of executing every block, and exits.",
      "If it is interrupted, run it again and it carries on."
    })
public final class JoinCommand implements Callable<Integer> {
  /** A join reads little twice, and a small cache makes the store's buffers small too. */
  private static final long CACHE_BYTES = 128 << 20;

  @Mixin private ConfigOptions options;

  @Option(
      names = "--checkpoint",
      paramLabel = "SET:HASH:SLOT",
      description = "Trust this, as kestrel checkpoint prints it on a node that you trust.")
  private @Nullable String checkpoint;

  // Lets a node join with no checkpoint; there is no gain to measure. Off, since validators that
  // left long ago could forge the history. Turn it on only if the chain is younger than the stake's
  // lock, or has no elections. See journal/bugs/fixed/long-range-on-restart.md.
  @Option(
      names = "--from-genesis",
      description = "Instead, trust every set since genesis, or since this node's finalized block.")
  private boolean fromGenesis;

  // Lets a node join from an old checkpoint; there is no gain to measure. Off, since its validators
  // could forge a history at no cost. Turn it on only if no newer one can be had, and the block
  // that the join ends on is then confirmed with someone trusted. See
  // journal/bugs/fixed/long-range-on-restart.md.
  @Option(
      names = "--allow-expired",
      description = "Take a checkpoint whose validators may have withdrawn their stake.")
  private boolean allowExpired;

  // Lets an archive catch up without executing what it missed; that gain was not measured. Off,
  // since the history may be the only copy. Turn it on when that is backed up or no longer wanted.
  // See journal/bugs/fixed/archive-join.md.
  @Option(
      names = "--discard-history",
      description = "Join although this node is an archive, which deletes all that it has kept.")
  private boolean discardHistory;

  // Lets the first Kestrel of a network join; there is no gain to measure. Off, since the node
  // would
  // then serve a state that it might have rejected. Turn it on only if no Kestrel can be named, and
  // the chain is too long to execute. See journal/bugs/fixed/join-adopts-bad-chain.md.
  @Option(
      names = "--trust-quorum",
      description = "Take a state that no Kestrel among the boot nodes has finalized.")
  private boolean trustQuorum;

  @Option(
      names = "--snapshot",
      paramLabel = "FILE",
      description =
          "Begin with the state that kestrel snapshot wrote, and fetch only what has changed.")
  private @Nullable Path snapshot;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Config config = options.read();
    Config.Network network = config.network();
    FirstPeers first = new FirstPeers(network.firstPeers(), network.pinned(), network.discovery());
    if (first.addresses().isEmpty()) {
      throw new OperatorError("joining needs network.boot_nodes, or addresses in network.pinned");
    }
    StoreOptions storage =
        config
            .storeOptions()
            .withCacheBytes(Math.min(config.storage().cacheBytes(), CACHE_BYTES))
            .withPurpose(discardHistory ? Purpose.DISCARD_HISTORY : Purpose.RUN);
    try (Store store = Store.openToJoin(config.chainFolder(), config.genesis(), storage);
        NetworkSyncPeers peers =
            new NetworkSyncPeers(store.genesis(), config.identity(), network.listen(), first)) {
      if (store.divergence() != null) {
        throw new OperatorError(
            "this node has diverged, and joining would hide that. See docs/recovery.md.");
      }
      if (config.storage().archive() && store.finalized().number() > 0 && !discardHistory) {
        throw new OperatorError(
            "this node is an archive, and joining would delete the blocks and states that it has"
                + " kept. To keep them, put another archive in network.boot_nodes and run the node,"
                + " or move the chain folder aside. Otherwise add --discard-history.");
      }
      if (fromGenesis == (checkpoint != null)) {
        throw new OperatorError(
            "say what to trust: either --checkpoint, with what kestrel checkpoint prints on a node"
                + " that you trust, or --from-genesis, with which validators who have left could"
                + " lead this node onto a forged chain.");
      }
      ValidatorSetProof setProof =
          new ValidatorSetProof(store.genesis().hash(), peers, Blockchain.checkpointOf(store));
      if (checkpoint != null) {
        trust(store, setProof, checkpoint);
      }
      if (snapshot != null) {
        System.out.println("Reading " + snapshot + "...");
        System.out.println("The snapshot gives the root of " + SnapshotFile.load(snapshot, store));
      }
      new HighestFinalized(config.data(), store).follow();
      NamedPeers voucher = new NamedPeers(peers::named, trustQuorum, Duration.ofMinutes(1));
      new StateSync(store, peers, setProof, Pacing.USUAL, config.substitutes().load(), voucher)
          .run();
      store
          .blocks()
          .unexecuted()
          .ifPresent(blocks -> System.out.println("Not executed: " + blocks));
      System.out.println("Ready to run from " + store.finalized());
    }
    return 0;
  }

  private void trust(Store store, ValidatorSetProof setProof, String checkpoint)
      throws InterruptedException {
    OperatorCheckpoint given =
        OperatorCheckpoint.parse(checkpoint)
            .orElseThrow(() ->
                new OperatorError(
                    "--checkpoint must be as kestrel checkpoint prints it: SET:HASH:SLOT"));
    long setId = given.setId();
    Hash hash = given.block();
    boolean expires = given.endSlot() != OperatorCheckpoint.NEVER;
    if (expires && store.genesis().params().slotAt(System.currentTimeMillis()) >= given.endSlot()) {
      refuseUnlessAllowed("has expired");
    }
    Header own = store.blocks().endOfSet(setId - 1);
    if (setId <= setProof.last().setId() && (own == null || !own.hash().equals(hash))) {
      throw new OperatorError(
          "the checkpoint is not on the chain that this node holds. Check the genesis file, or"
              + " use a later checkpoint or an empty data folder.");
    }
    setProof.trust(setId, hash);
    if (!expires && setProof.last().header().seed() != null) {
      refuseUnlessAllowed("says that it never expires, though this chain has elections");
    }
  }

  /** The lock comes with the checkpoint, since a forged state could state any. */
  private void refuseUnlessAllowed(String problem) {
    if (!allowExpired) {
      throw new OperatorError(
          "the checkpoint "
              + problem
              + ". Validators who have withdrawn their stake can sign a forged"
              + " history at no cost. Get a fresh one with kestrel checkpoint, or add --allow-expired.");
    }
  }
}
