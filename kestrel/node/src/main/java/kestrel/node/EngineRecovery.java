package kestrel.node;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.SavedRounds;
import kestrel.engine.api.StartState;
import kestrel.node.config.Config;
import kestrel.protocol.Version;
import kestrel.protocol.signing.SigningLog;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.store.Store;
import kestrel.store.api.StoredBlock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the engine as the disks last left it. */
final class EngineRecovery {
  private static final Logger log = LoggerFactory.getLogger(EngineRecovery.class);

  private EngineRecovery() {}

  static Engine restore(Config config, NodeWorld world) throws SignerException {
    Engine engine = new Engine(startState(config, world), settings(config, world), world.random());
    if (world.remoteSigner() != null) {
      engine.useSigner();
    }
    for (StoredBlock block : world.chain().store().unfinalized()) {
      engine.restore(block.header(), block.whole());
    }
    return engine;
  }

  private static StartState startState(Config config, NodeWorld world) {
    Store store = world.chain().store();
    byte[] saved = store.consensus();
    return new StartState(
        store.genesis(),
        world.chain().checkpoint(),
        saved == null ? null : SavedRounds.decode(saved),
        world.signer().logs(),
        world.clock().timerMillis(),
        world.challenge(),
        isLaunch(config, store, world.signer()));
  }

  private static NetworkSettings settings(Config config, NodeWorld world) throws SignerException {
    Config.Network network = config.network();
    return new NetworkSettings(
        world.identity(),
        Version.CLIENT,
        network.advertise(),
        world.signer().peerProofs(world.identity()),
        network.bootNodes(),
        network.maxPeers(),
        network.validatorPeers(),
        network.discovery(),
        config.followsVotes());
  }

  private static boolean isLaunch(Config config, Store store, Signer signer) {
    List<Key> keys = signer.logs().stream().map(SigningLog::key).toList();
    // The launch folder may have come back unused, as with a machine's or a container's image.
    boolean isLaunch =
        new Launch(config.genesis()).claim(keys, config.data())
            && store.finalized().number() == 0
            && !signer.hasEverSigned();
    if (isLaunch) {
      log.info("This start launches a new network, so every signing log is trusted");
    }
    return isLaunch;
  }
}
