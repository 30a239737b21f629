package kestrel.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import kestrel.protocol.wire.Feature;

/** Kestrel's version, which the build fills in from the root {@code pom.xml}. */
public final class Version {
  public static final String NUMBER = read();

  /** What a node tells its peers that it is, and understands (N3.1). */
  public static final String CLIENT = clientWith(Feature.OURS);

  private Version() {}

  public static String clientWith(Set<Feature> features) {
    return Feature.append("kestrel/" + NUMBER, features);
  }

  private static String read() {
    try (InputStream in = requireNonNull(Version.class.getResourceAsStream("version"))) {
      return new String(in.readAllBytes(), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
