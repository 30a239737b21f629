package kestrel.files;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One folder of files, real or simulated. After a power cut only this is certain: a file's bytes up
 * to its last {@link #sync}, and the names as they were at the last {@link #syncFolder}.
 */
public interface Disk extends Closeable {
  /** Takes the folder until {@link #close}, and says whether it was free. */
  boolean lock() throws IOException;

  /** None if there is no such folder. */
  List<String> names() throws IOException;

  /** For a file's name. No other call gives the same, in any process that shares the folder. */
  String uniqueWord();

  /** Null if there is no such file. */
  byte @Nullable [] read(String name) throws IOException;

  /** For a file that may outgrow an array. One that is absent reads as empty. */
  InputStream open(String name) throws IOException;

  /** Creates the file, or empties it, and writes these bytes. */
  void write(String name, byte[] bytes) throws IOException;

  void append(String name, byte[] bytes) throws IOException;

  void sync(String name) throws IOException;

  /** Replaces any file of the new name, atomically. */
  void rename(String from, String to) throws IOException;

  /** Does nothing if there is no such file. */
  void delete(String name) throws IOException;

  void syncFolder() throws IOException;

  /** Starts work on this folder's files, and may return before it is done. */
  void begin(Runnable work);
}
