package lab.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import kestrel.conformance.Json;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleReader;
import tools.jackson.databind.JsonNode;

/** Reads records back. */
public final class Lines {
  public static final String SUFFIX = ".jsonl.gz";

  private Lines() {}

  /** The files of one host's folder, one for each time that the lab was started there. */
  public static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
    }
  }

  /** Gives each whole line, up to where a crash cut the file short. */
  public static void read(Path file, Consumer<String> lines) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = new GZIPInputStream(raw, 1 << 16)) {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      byte[] chunk = new byte[1 << 16];
      for (int length; (length = in.read(chunk)) >= 0; ) {
        int start = 0;
        for (int i = 0; i < length; i++) {
          if (chunk[i] == '\n') {
            line.write(chunk, start, i - start);
            lines.accept(line.toString(UTF_8));
            line.reset();
            start = i + 1;
          }
        }
        line.write(chunk, start, length - start);
      }
    } catch (EOFException cutShort) {
      // The lab was killed with its nodes; what it had flushed has been read.
    }
  }

  /** The header of a {@code header} or {@code block} line. */
  public static Header header(JsonNode line) {
    return Header.read(new ScaleReader(Json.bytes(line.get(line.get("type").asString()))));
  }
}
