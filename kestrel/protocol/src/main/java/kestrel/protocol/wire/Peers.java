package kestrel.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** A sample of the addresses that the sender has heard of (N5). */
public record Peers(List<Entry> entries) implements Message {
  public static final int MAX_COUNT = 128;

  /** An address, with an unproved hint of a validator behind it. */
  public record Entry(String address, @Nullable Key validator) {}

  static Peers read(ScaleReader in) {
    return new Peers(
        in.list(MAX_COUNT, _ -> new Entry(Hello.readAddress(in), in.option(ScaleReader::key))));
  }

  @Override
  public Tag tag() {
    return Tag.PEERS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(
        entries,
        (_, entry) ->
            out.bytes(entry.address().getBytes(UTF_8)).option(entry.validator(), ScaleWriter::key));
  }
}
