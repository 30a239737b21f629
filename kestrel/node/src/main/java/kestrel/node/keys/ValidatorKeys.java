package kestrel.node.keys;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import kestrel.signer.Disk;
import kestrel.signer.FileDisk;
import kestrel.signer.KeyLogs;
import kestrel.signer.MemoryDisk;
import kestrel.signer.PairLog;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import kestrel.store.GenesisFile;

/** Finds the keys that a configuration names, and their signing logs. */
public final class ValidatorKeys {

  private ValidatorKeys() {}

  public static Signer openSigner(Config config) throws SignerException {
    if (config.isSigner()) {
      throw new OperatorError("signer.nodes is set, so this file is for kestrel signer");
    }
    List<byte[]> seeds = new Keystore(config).seeds();
    // A full node has nothing to mirror, and leaves nothing outside its data folder.
    Disk mirror = seeds.isEmpty() ? new MemoryDisk() : new FileDisk(config.validator().mirror());
    return Signer.open(
        genesisHash(config),
        seeds,
        new FileDisk(config.signingFolder()),
        mirror,
        config.validator().autoResume());
  }

  public static KeyLogs openLogs(Config config) throws SignerException {
    return openLogs(config, List.of());
  }

  /** The logs of the node's keys, and of any that it is about to get. It needs no password. */
  public static KeyLogs openLogs(Config config, List<Key> newKeys) throws SignerException {
    List<Key> keys = Stream.concat(keys(config).stream(), newKeys.stream()).toList();
    if (config.isSigner()) {
      return openPairLog(config, keys);
    }
    return SlashingProtection.open(
        genesisHash(config),
        keys,
        new FileDisk(config.signingFolder()),
        new FileDisk(config.validator().mirror()),
        config.validator().autoResume());
  }

  public static PairLog openPairLog(Config config, List<Key> keys) throws SignerException {
    try {
      return PairLog.open(
          genesisHash(config),
          keys,
          config.identity().key(),
          new FileDisk(config.signingFolder()),
          new FileDisk(config.validator().mirror()),
          config.validator().autoResume());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<Key> keys(Config config) {
    return new Keystore(config).keys();
  }

  private static Hash genesisHash(Config config) {
    return GenesisFile.header(config.genesis()).hash();
  }
}
