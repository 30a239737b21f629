package kestrel.node;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import kestrel.engine.Engine;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.StartState;
import kestrel.node.config.Config;
import kestrel.pair.partner.RemoteKeys;
import kestrel.protocol.Version;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.wire.Feature;
import kestrel.signer.HighSlotFile;
import kestrel.signer.RoundsLog;
import kestrel.signer.SignerException;
import kestrel.store.api.StoredBlock;
import kestrel.store.blocks.BlockStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the engine as the disks last left it. */
final class EngineRecovery {
  private static final Logger log = LoggerFactory.getLogger(EngineRecovery.class);

  private EngineRecovery() {}

  /** Reads the saved rounds, and gives the chain database any of their blocks that it has lost. */
  static RoundsLog openRounds(NodeWorld world) throws IOException {
    BlockStore blocks = world.chain().store().blocks();
    RoundsLog rounds =
        RoundsLog.open(
            world.rounds(),
            saved -> {
              if (saved.body() instanceof Body body) {
                blocks.put(new Block(saved.header(), body));
              } else {
                blocks.put(saved.header());
              }
            });
    rounds.warnings().forEach(log::warn);
    return rounds;
  }

  static Engine restore(Config config, NodeWorld world, RoundsLog rounds, boolean isLaunch)
      throws IOException, SignerException {
    UnreadClaims.in(world.chain().store()).readAtStart(world.signer());
    StartState start =
        new StartState(
            world.chain().store().genesis(),
            world.chain().checkpoint(),
            world.chain().store().blocks().finalityProof(),
            rounds.rounds(),
            world.signer().logs(),
            world.signer().claimSecrets(),
            world.clock().timerMillis(),
            world.challenge(),
            isLaunch);

    NetworkSettings settings = settings(config, world);
    Engine engine =
        world.remoteSigner() == null
            ? new Engine(start, settings, world.random())
            : new Engine(start, settings, world.random(), RemoteKeys.forNode(settings.identity()));
    world.chain().stakeRules(start.finalized().header()).ifPresent(engine::restore);
    if (config.checkpoint() instanceof OperatorCheckpoint checkpoint) {
      BlockStore blocks = world.chain().store().blocks();
      Header held = blocks.header(checkpoint.block());
      engine.trust(checkpoint, held != null && blocks.isFinalized(held.id()));
    }
    engine.restore(new HighSlotFile(world.rounds()).read());
    for (StoredBlock block : world.chain().store().unfinalized()) {
      engine.restore(block.header(), block.whole());
    }
    return engine;
  }

  private static NetworkSettings settings(Config config, NodeWorld world) throws SignerException {
    Config.Network network = config.network();
    Set<Feature> features = EnumSet.copyOf(Feature.OURS);
    if (!network.trees()) {
      features.remove(Feature.TREES);
    }
    return new NetworkSettings(
        world.identity(),
        Version.clientWith(features),
        network.advertise(),
        world.signer().peerProofs(world.identity()),
        network.bootNodes(),
        network.maxPeers(),
        network.validatorPeers(),
        network.discovery(),
        config.followsVotes());
  }
}
