package kestrel.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.Set;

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

  private DurableFiles() {}

  public static void write(Path file, String text) throws IOException {
    write(file, out -> out.write(text.getBytes(UTF_8)));
  }

  /** An operator may name a pipe or a device, which is written to and not replaced. */
  public static void write(Path file, Contents contents) throws IOException {
    if (!Files.exists(file)) {
      replace(file, contents, Access.USUAL);
    } else if (Files.isRegularFile(file)) {
      replace(file.toRealPath(), contents, Access.USUAL);
    } else {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
        contents.writeTo(out);
      }
    }
  }

  /** Only its owner can read the file. */
  public static void writePrivate(Path file, String text) throws IOException {
    Path real = Files.exists(file) ? file.toRealPath() : file;
    replace(real, out -> out.write(text.getBytes(UTF_8)), Access.PRIVATE);
  }

  /**
   * For a new secret, which only its owner can read. Unlike the rest, it can be left half written.
   *
   * @throws java.nio.file.FileAlreadyExistsException rather than replace anything
   */
  public static void createPrivate(Path file, String text) throws IOException {
    Path folder = folderOf(file);
    createFolder(folder, Access.PRIVATE);
    create(file, out -> out.write(text.getBytes(UTF_8)), Access.PRIVATE);
    sync(folder);
  }

  public static void delete(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      sync(folderOf(file));
    }
  }

  private static void replace(Path file, Contents contents, Access access) throws IOException {
    Path folder = folderOf(file);
    createFolder(folder, access);
    // A fixed name, so that a repeated command overwrites what an interrupted one left. No operator
    // would choose it.
    Path unfinished = folder.resolve("." + file.getFileName() + ".unfinished");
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
  private static void create(Path file, Contents contents, Access access) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, Set.of(CREATE_NEW, WRITE), asFileAttribute(fromString(access.file())))) {
      OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel));
      contents.writeTo(out);
      out.flush();
      channel.force(true);
    }
  }

  /** A synced file is lost all the same if its folder's own entry is. */
  private static void createFolder(Path folder, Access access) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(folderOf(folder), access);
      Files.createDirectories(folder, asFileAttribute(fromString(access.folder())));
      sync(folderOf(folder));
    }
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }
}
