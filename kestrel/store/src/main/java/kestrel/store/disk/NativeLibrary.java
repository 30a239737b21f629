package kestrel.store.disk;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import kestrel.files.DurableFiles;
import kestrel.files.LosableFiles;
import kestrel.store.api.StoreRefused;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB from one copy in the user's cache folder. Left to itself it unpacks a private copy
 * at each start, which many nodes cannot share in memory and a killed node never deletes.
 */
final class NativeLibrary {
  private static boolean loaded;

  private NativeLibrary() {}

  static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      RocksDB.loadLibrary(List.of(unpack().toString()));
    } catch (IOException | InvalidPathException | UnsatisfiedLinkError _) {
      loadFromTemporaryFolder();
    }
    loaded = true;
  }

  private static void loadFromTemporaryFolder() {
    try {
      RocksDB.loadLibrary();
    } catch (RuntimeException | UnsatisfiedLinkError e) {
      throw new StoreRefused(
          ("the database's library can be run neither from %s/.cache nor from %s (%s). Name a folder"
                  + " that is writable and not mounted noexec: KESTREL_OPTS=-Djava.io.tmpdir=FOLDER")
              .formatted(
                  System.getProperty("user.home"),
                  System.getProperty("java.io.tmpdir"),
                  e.getMessage()),
          e);
    }
  }

  private static Path unpack() throws IOException {
    URL resource = RocksDB.class.getResource("/" + Environment.getJniLibraryFileName("rocksdb"));
    if (resource == null || !(resource.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException("RocksDB's library is not in a jar");
    }
    JarEntry entry = jar.getJarEntry();
    String version = "rocksdb-" + Long.toHexString(entry.getCrc());
    Path folder = Path.of(System.getProperty("user.home"), ".cache", "kestrel", version);
    Path library = folder.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (!Files.exists(library) || Files.size(library) != entry.getSize()) {
      Path partial = Files.createTempFile(Files.createDirectories(folder), "unpacking", null);
      try (InputStream in = jar.getInputStream()) {
        LosableFiles.write(partial, in);
      }
      DurableFiles.sync(partial);
      // Many nodes may do this at once. If the name is lost, the next start does it again.
      LosableFiles.rename(partial, library);
    }
    return folder;
  }
}
