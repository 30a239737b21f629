package kestrel.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.files.LosableFiles;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's word that a network is new (S2): a folder beside the genesis file, in which each
 * key and data folder leaves a file when it first starts. It cannot be in the data folder, which a
 * restore would take back.
 */
public final class Launch {
  /** The word went while the node started. Nothing has been signed, and no log left trusted. */
  static final class Missed extends RuntimeException {}

  private static final Logger log = LoggerFactory.getLogger(Launch.class);

  /** Slack for slow starts. A word that is found any later has come back with an old image. */
  private static final long LATEST_MILLIS = 600_000;

  private final Path folder;
  private boolean isOver;
  private boolean isMissed;

  public Launch(Path genesisFile) {
    this.folder =
        genesisFile.toAbsolutePath().resolveSibling(genesisFile.getFileName() + ".launch");
  }

  /** Says that nothing has been signed on this chain. What has used the word stays used. */
  public void declare() throws IOException {
    Files.createDirectories(folder);
  }

  /** The same on an operator's word, which comes too late once no start could use it. */
  public void declareInTime(ChainParams params) throws IOException {
    if (!isInTime(params, System.currentTimeMillis())) {
      throw new OperatorError(
          "slot 0 began over ten minutes ago, so it is too late for a launch. If no key has signed on this chain, use history trust");
    }
    declare();
  }

  /** Whether a network with these parameters can still be new. */
  public static boolean isInTime(ChainParams params, long wallMillis) {
    return wallMillis - params.slotStartMillis(0) < LATEST_MILLIS;
  }

  /** Whether a start with these logs would be a launch, if F is genesis. It changes nothing. */
  public boolean appliesTo(Signer signer, Path data, ChainParams params, long wallMillis) {
    if (!isOpenTo(keysOf(signer), data) || signer.hasEverSigned()) {
      return false;
    }
    if (!isInTime(params, wallMillis)) {
      log.warn("This start is not a launch, because slot 0 began over ten minutes ago");
      return false;
    }
    return true;
  }

  /**
   * Trusts the logs and takes the word, in that order, so that no power cut uses the word up and
   * leaves a log untrusted. If that fails it withdraws the trust, and says so.
   */
  public boolean carryOut(Signer signer, Path data) throws SignerException {
    List<Key> doubted =
        signer.logs().stream().filter(each -> !each.trusted()).map(SigningLog::key).toList();
    signer.carryOut(
        doubted.stream()
            .<SigningRequest>map(key -> new SigningRequest.Trust(key, Position.ZERO, 0))
            .toList());
    if (take(keysOf(signer), data)) {
      log.info("This start launches a new network, so every signing log is trusted");
      return true;
    }
    signer.carryOut(
        doubted.stream()
            .<SigningRequest>map(key -> new SigningRequest.Distrust(key, null))
            .toList());
    return false;
  }

  private static List<Key> keysOf(Signer signer) {
    return signer.logs().stream().map(SigningLog::key).toList();
  }

  /** Whether the word is there, and unused for all of these. It changes nothing. */
  public boolean isOpenTo(List<Key> keys, Path data) {
    if (Files.isDirectory(folder) && !Files.isWritable(folder)) {
      log.warn("This start is not a launch, because {} cannot be written", folder);
    }
    return !isMissed
        && Files.isWritable(folder)
        && marksOf(keys, data).stream().noneMatch(Files::exists);
  }

  /** Closes the word to this process, which had counted on it and could not take it. */
  Missed miss() {
    isMissed = true;
    return new Missed();
  }

  /** Durably uses the word up for these, and says whether it was there and unused for them all. */
  public boolean take(List<Key> keys, Path data) {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try {
      return DurableFiles.createEmpty(folder, marksOf(keys, data));
    } catch (IOException e) {
      log.warn("{} cannot be written: {}", folder, e.toString());
      return false;
    }
  }

  private List<Path> marksOf(List<Key> keys, Path data) {
    List<String> names = new ArrayList<>();
    keys.forEach(key -> names.add(key.toString().substring(2)));
    names.add(
        "data-"
            + Hash.of(
                data.toAbsolutePath().normalize().toString().getBytes(StandardCharsets.UTF_8)));
    return names.stream().map(folder::resolve).toList();
  }

  /** Takes the word back for everyone, once any block is final. */
  public void follow(Header finalized) {
    if (finalized.number() > 0) {
      end();
    }
  }

  public void end() {
    if (!isOver) {
      isOver = true;
      remove();
    }
  }

  /** It is renamed first, or a node that is starting could take a file that was just deleted. */
  private void remove() {
    Path spent = folder.resolveSibling(folder.getFileName() + "-" + ProcessHandle.current().pid());
    try {
      LosableFiles.rename(folder, spent);
      try (Stream<Path> files = Files.list(spent)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(spent);
    } catch (NoSuchFileException _) {
      // There was no launch here, or another node has ended it.
    } catch (IOException e) {
      log.warn(
          "The network is running, so delete {}. This node could not: {}", folder, e.toString());
    }
  }
}
