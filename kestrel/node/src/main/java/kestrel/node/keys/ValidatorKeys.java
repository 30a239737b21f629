package kestrel.node.keys;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.FileDisk;
import kestrel.files.MemoryDisk;
import kestrel.node.config.Config;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import kestrel.store.GenesisFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the keys that a configuration names, and their signing logs. */
public final class ValidatorKeys {
  private static final Logger log = LoggerFactory.getLogger(ValidatorKeys.class);

  private static final int FEW_SALTS = 8;

  private ValidatorKeys() {}

  public static Signer openSigner(Config config, Keystore keystore) throws SignerException {
    if (keystore.countSalts() > FEW_SALTS) {
      log.info(
          "These keys open slowly, since each has its own salt. To mend that, run once: cat {}/*.pem | kestrel keys import --file - --config FILE",
          config.validator().keys());
    }
    List<byte[]> seeds = keystore.seeds();
    if (config.validator().keys() instanceof Path folder && Files.notExists(folder)) {
      log.warn("validator.keys names {}, which does not exist, so no key of it will sign", folder);
    }
    // A full node has nothing to mirror, and leaves nothing outside its data folder.
    Disk mirror =
        config.validator().hasPlaceForKeys()
            ? new FileDisk(config.validator().mirror())
            : new MemoryDisk();
    return Signer.open(
        genesisHash(config),
        seeds,
        new FileDisk(config.signingFolder()),
        mirror,
        config.validator().autoResume());
  }

  public static SlashingProtection openLogs(Config config) throws SignerException {
    return openLogs(config, List.of());
  }

  /**
   * The logs of the node's keys, and of any that it is about to get. It needs no password, and is
   * no start, so auto_resume plays no part (S10).
   */
  public static SlashingProtection openLogs(Config config, List<Key> newKeys)
      throws SignerException {
    List<Key> keys = Stream.concat(keys(config).stream(), newKeys.stream()).toList();

    return SlashingProtection.open(
        genesisHash(config),
        keys,
        new FileDisk(config.signingFolder()),
        new FileDisk(config.validator().mirror()),
        /* autoResume= */ true);
  }

  public static List<Key> keys(Config config) {
    return new Keystore(config).keys();
  }

  private static Hash genesisHash(Config config) {
    return GenesisFile.header(config.genesis()).hash();
  }
}
