package kestrel.conformance.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.crypto.Hash;

/** What Jazzer calls, for the target that bin/fuzz names. */
public final class Fuzzer {
  private static final FuzzTarget TARGET =
      FuzzTarget.valueOf(System.getProperty("fuzz.target").toUpperCase(Locale.ROOT));
  private static final AtomicLong ACCEPTED = new AtomicLong();

  private Fuzzer() {}

  public static void fuzzerInitialize() throws IOException {
    Path corpus = Path.of(System.getProperty("fuzz.corpus"));
    for (byte[] seed : Seeds.of(TARGET)) {
      Files.write(corpus.resolve(Hash.of(seed).toString()), seed);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (TARGET.run(input)) {
      ACCEPTED.incrementAndGet();
    }
  }

  /** A run in which nothing was accepted has tested only the first check. */
  public static void fuzzerTearDown() {
    System.err.println("Accepted " + ACCEPTED + " inputs");
  }
}
