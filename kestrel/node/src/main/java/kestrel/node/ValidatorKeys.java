package kestrel.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.signer.Disk;
import kestrel.signer.FileDisk;
import kestrel.signer.MemoryDisk;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SigningLogs;
import kestrel.store.GenesisFile;

/** Finds the keys that a configuration names, and their signing logs. */
public final class ValidatorKeys {
  private static final Pattern SEED = Pattern.compile("0x\\p{XDigit}{64}");

  private ValidatorKeys() {}

  public static Signer openSigner(Config config) throws SignerException {
    List<byte[]> seeds = seeds(config);
    // A full node has nothing to mirror, and leaves nothing outside its data folder.
    Disk mirror = seeds.isEmpty() ? new MemoryDisk() : new FileDisk(config.validator().mirror());
    return Signer.open(
        genesisHash(config),
        seeds,
        new FileDisk(config.signingFolder()),
        mirror,
        config.validator().autoResume());
  }

  static SigningLogs openLogs(Config config) throws SignerException {
    return SigningLogs.open(
        genesisHash(config),
        keys(config),
        new FileDisk(config.signingFolder()),
        new FileDisk(config.validator().mirror()),
        config.validator().autoResume());
  }

  static List<Key> keys(Config config) {
    return seeds(config).stream().map(Signer::keyOf).toList();
  }

  private static Hash genesisHash(Config config) {
    return GenesisFile.header(config.genesis()).hash();
  }

  private static List<byte[]> seeds(Config config) {
    Path file = config.validator().seedFile();
    List<byte[]> seeds = new ArrayList<>();
    try {
      for (String line : file == null ? List.<String>of() : Files.readAllLines(file)) {
        if (SEED.matcher(line.strip()).matches()) {
          seeds.add(Hex.decode(line.strip()));
        } else if (!line.isBlank()) {
          // The line may be most of a secret, so it is not quoted.
          throw new OperatorError(file + ": each line must be 0x and 64 hex digits");
        }
      }
    } catch (IOException e) {
      throw new OperatorError("cannot read the seed file " + file, e);
    }
    return seeds;
  }
}
