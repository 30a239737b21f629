package kestrel.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import kestrel.crypto.Hash;

/** The files that this process runs from. */
final class Installation {
  private Installation() {}

  /**
   * Changes with any patch, whether or not the version does, and with the Java runtime. It may also
   * change without one, which costs only the time to execute the unfinalized blocks again.
   */
  static byte[] fingerprint() {
    String jars =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .map(File::new)
            .map(jar -> jar.getName() + " " + jar.length() + " " + jar.lastModified())
            .sorted()
            .collect(Collectors.joining("\n"));
    return Hash.of((Runtime.version() + "\n" + jars).getBytes(UTF_8)).toBytes();
  }
}
