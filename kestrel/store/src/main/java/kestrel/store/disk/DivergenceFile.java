package kestrel.store.disk;

import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import kestrel.files.DurableFiles;
import kestrel.protocol.LocalFault;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of a divergence (D3). It lies beside the database and not in it, because a damaged
 * log costs the database all later writes, and the node would then forget that it had stopped.
 */
public record DivergenceFile(Path path) {
  /** Where formats 1 and 2 had it in the database. */
  private static final byte[] OLD_KEY = DatabaseKeys.of('D');

  public void migrateFrom(RocksDatabase chain) {
    if (chain.get(RECORDS, OLD_KEY) instanceof byte[] evidence) {
      save(evidence);
      chain.writeDurably(batch -> batch.delete(RECORDS, OLD_KEY));
    }
  }

  public byte @Nullable [] read() {
    try {
      return Files.readAllBytes(path);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw new LocalFault("cannot read " + path + ": " + e, e);
    }
  }

  public void save(byte[] evidence) {
    try {
      DurableFiles.write(path, out -> out.write(evidence));
    } catch (IOException e) {
      throw new LocalFault("cannot write " + path + ": " + e, e);
    }
  }

  public void delete() {
    try {
      DurableFiles.delete(path);
    } catch (IOException e) {
      throw new LocalFault("cannot delete " + path + ": " + e, e);
    }
  }
}
