package kestrel.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;

/** Writes a file whole or not at all, and so that a power cut cannot take it back. */
public final class DurableFiles {
  public interface Contents {
    void writeTo(OutputStream out) throws IOException;
  }

  /** The permissions of what is created, before the umask. */
  private record Access(String file, String folder) {
    static final Access USUAL = new Access("rw-rw-rw-", "rwxrwxrwx");
    static final Access PRIVATE = new Access("rw-------", "rwx------");
  }

  /** Writes through a descriptor, which the caller then syncs. */
  private interface Writing {
    void to(FileChannel channel) throws IOException;
  }

  private static final String UNFINISHED = ".unfinished";
  private static final int BUFFER_BYTES = 1 << 16;

  private DurableFiles() {}

  public static void write(Path file, String text) throws IOException {
    write(file, out -> out.write(text.getBytes(UTF_8)));
  }

  /** An operator may name a pipe or a device, which is written to and not replaced. */
  public static void write(Path file, Contents contents) throws IOException {
    BasicFileAttributes found = Existence.attributesOf(file);
    if (found == null) {
      replace(file, streaming(contents), Access.USUAL);
    } else if (found.isRegularFile()) {
      replace(file.toRealPath(), streaming(contents), Access.USUAL);
    } else {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
        contents.writeTo(out);
      }
    }
  }

  /**
   * For a file whose first bytes are known only at the end. They overwrite those of the contents.
   */
  public static void write(Path file, Contents contents, Supplier<byte[]> firstBytes)
      throws IOException {
    if (Existence.attributesOf(file) instanceof BasicFileAttributes found
        && !found.isRegularFile()) {
      throw new IOException(file + " must be a regular file");
    }
    Writing both =
        channel -> {
          streaming(contents).to(channel);
          Channels.newOutputStream(channel.position(0)).write(firstBytes.get());
        };
    replace(realPathOf(file), both, Access.USUAL);
  }

  /**
   * Writes in place, which costs the disk no metadata. A power cut may tear these bytes, and the
   * name of a new file is left to {@link #syncFoldersAbove}.
   *
   * @param isSynced false only where the operator has given up durability
   */
  public static void overwrite(Path file, long offset, byte[] bytes, boolean isSynced)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      Channels.newOutputStream(channel.position(offset)).write(bytes);
      if (isSynced) {
        channel.force(false);
      }
    }
  }

  /** Only its owner can read the file. */
  public static void writePrivate(Path file, String text) throws IOException {
    replace(realPathOf(file), streaming(out -> out.write(text.getBytes(UTF_8))), Access.PRIVATE);
  }

  /**
   * For a new secret, which only its owner can read. Unlike the rest, it can be left half written.
   *
   * @throws java.nio.file.FileAlreadyExistsException rather than replace anything
   */
  public static void createPrivate(Path file, String text) throws IOException {
    Path folder = folderOf(file);
    createFolder(folder, Access.PRIVATE);
    create(file, streaming(out -> out.write(text.getBytes(UTF_8))), Access.PRIVATE);
    sync(folder);
  }

  /** Of processes that try at once, one makes the file, whole. Only its owner can read it. */
  public static void createPrivateIfAbsent(Path file, Contents contents) throws IOException {
    Path draft = folderOf(file).resolve("." + UUID.randomUUID() + UNFINISHED);
    try {
      create(draft, streaming(contents), Access.PRIVATE);
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException _) {
      // Unlike a rename, a link leaves the one that is there.
    } finally {
      Files.deleteIfExists(draft);
    }
    syncFoldersAbove(file);
  }

  /** Makes empty files in a folder that must exist, and says whether none of them was there. */
  public static boolean createEmpty(Path folder, List<Path> files) throws IOException {
    try (FileChannel entries = FileChannel.open(folder, READ)) {
      boolean areNew = true;
      for (Path file : files) {
        areNew &= file.toFile().createNewFile();
      }
      entries.force(true);
      return areNew;
    }
  }

  /** Deletes what killed processes were writing. Nobody may be writing in the folder now. */
  public static void deleteUnfinished(Path folder) throws IOException {
    try (var files = Files.newDirectoryStream(folder, ".*" + UNFINISHED)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /**
   * For a name in folders that may be as new as it is. This user made none that it cannot write.
   */
  public static void syncFoldersAbove(Path file) throws IOException {
    for (Path above = folderOf(file); above != null; above = above.getParent()) {
      if (Files.isWritable(above) && Files.isReadable(above)) {
        sync(above);
      }
    }
  }

  public static void delete(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      sync(folderOf(file));
    }
  }

  private static void replace(Path file, Writing contents, Access access) throws IOException {
    Path folder = folderOf(file);
    createFolder(folder, access);
    // A fixed name, so that a repeated command overwrites what an interrupted one left. No operator
    // would choose it.
    Path unfinished = folder.resolve("." + file.getFileName() + UNFINISHED);
    Files.deleteIfExists(unfinished);
    try {
      create(unfinished, contents, access);
      Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(unfinished);
    }
    sync(folder);
  }

  /**
   * A descriptor that is opened after a write has failed may never hear of it, so one does both.
   */
  private static void create(Path file, Writing contents, Access access) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, Set.of(CREATE_NEW, WRITE), asFileAttribute(fromString(access.file())))) {
      contents.to(channel);
      channel.force(true);
    }
  }

  private static Writing streaming(Contents contents) {
    return channel -> {
      OutputStream out = new BufferedOutputStream(new SyncingOutput(channel), BUFFER_BYTES);
      contents.writeTo(out);
      out.flush();
    };
  }

  public static void createFolder(Path folder) throws IOException {
    createFolder(folder, Access.USUAL);
  }

  /** A synced file is lost all the same if its folder's own entry is. */
  private static void createFolder(Path folder, Access access) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(folderOf(folder), access);
      Files.createDirectories(folder, asFileAttribute(fromString(access.folder())));
      sync(folderOf(folder));
    }
  }

  private static Path realPathOf(Path file) throws IOException {
    return Existence.isThere(file) ? file.toRealPath() : file;
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
  }

  /** For a folder, or for a file that a library has written. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }
}
