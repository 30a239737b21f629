package kestrel.signer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * The file of a {@link PairLog}, whose records are numbered, and a mirror elsewhere of the last
 * number. A node's mirror holds its highest vote (S10), which will not do here: a signer signs in
 * any order, so an old copy may lack only lower ones (G2).
 */
final class CountedFile {
  static final String NAME = "pair.log";

  private final Hash genesisHash;
  private final RecordFile log;
  private final RecordFile mirror;
  private long count;
  private long mirroredCount = -1;

  CountedFile(Hash genesisHash, Disk logDisk, Disk mirrorDisk, String mirrorName) {
    this.genesisHash = genesisHash;
    this.log = new RecordFile(logDisk, NAME);
    this.mirror = new RecordFile(mirrorDisk, mirrorName);
  }

  List<LogChange> read() throws IOException, SignerException {
    List<LogChange> changes = new ArrayList<>();
    RecordFile.Contents contents = log.read();
    try {
      if (contents != null && contents.ending() == RecordFile.Ending.DAMAGED) {
        throw new DecodeException("a checksum is wrong");
      }
      for (byte[] record : contents == null ? List.<byte[]>of() : contents.records()) {
        ScaleReader in = new ScaleReader(record);
        if (!in.hash().equals(genesisHash)) {
          throw new SignerException(log + " belongs to another chain");
        }
        count = in.u64();
        changes.addAll(in.list(LogChange::read));
      }
    } catch (DecodeException e) {
      throw new SignerException(
          "%s is damaged (%s). Unless its keys were exported, delete it: they will then vote once a new block is final"
              .formatted(log, e.getMessage()),
          e);
    }
    if (mirror.read() instanceof RecordFile.Contents(List<byte[]> counts, RecordFile.Ending ending)
        && ending != RecordFile.Ending.DAMAGED) {
      mirroredCount = new ScaleReader(counts.getLast()).u64();
    }
    return changes;
  }

  boolean lacksMirror() {
    return mirroredCount < 0;
  }

  boolean isBehindMirror() {
    return count < mirroredCount;
  }

  /** Comes first after reading. The log goes first: a newer mirror would not vouch for it. */
  void rewrite(List<LogChange> all) throws IOException {
    count = Math.max(count, mirroredCount) + 1;
    log.rewrite(record(all));
    mirror.rewrite(mirrored());
    mirroredCount = count;
  }

  void append(List<LogChange> changes, Supplier<List<LogChange>> all) throws IOException {
    count++;
    log.append(record(changes), () -> record(all.get()));
    mirror.append(mirrored(), this::mirrored);
  }

  @Override
  public String toString() {
    return log.toString();
  }

  private byte[] record(List<LogChange> changes) {
    return new ScaleWriter().hash(genesisHash).u64(count).list(changes, ScaleWriter::put).toBytes();
  }

  private byte[] mirrored() {
    return new ScaleWriter().u64(count).toBytes();
  }
}
