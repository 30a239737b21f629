package kestrel.files;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A simulated fault that passes: of another disk's listings, opens and reads, one fails. */
public final class FaultyReads implements Disk {
  private final Disk disk;
  private long readsToFailure;

  /** So many succeed first. */
  public FaultyReads(Disk disk, long soundReads) {
    this.disk = disk;
    this.readsToFailure = soundReads;
  }

  public boolean hasFailed() {
    return readsToFailure < 0;
  }

  private Disk reading() throws IOException {
    if (readsToFailure-- == 0) {
      throw new IOException("Input/output error");
    }
    return disk;
  }

  @Override
  public List<String> names() throws IOException {
    return reading().names();
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    return reading().read(name);
  }

  @Override
  public InputStream open(String name) throws IOException {
    return reading().open(name);
  }

  @Override
  public boolean lock() throws IOException {
    return disk.lock();
  }

  @Override
  public String uniqueWord() {
    return disk.uniqueWord();
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    disk.write(name, bytes);
  }

  @Override
  public void append(String name, byte[] bytes) throws IOException {
    disk.append(name, bytes);
  }

  @Override
  public void sync(String name) throws IOException {
    disk.sync(name);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from, to);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public void syncFolder() throws IOException {
    disk.syncFolder();
  }

  @Override
  public void begin(Runnable work) {
    disk.begin(work);
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }
}
