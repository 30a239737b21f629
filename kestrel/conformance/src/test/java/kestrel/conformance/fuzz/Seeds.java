package kestrel.conformance.fuzz;

import static kestrel.sandbox.Code.code;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hex;
import kestrel.protocol.wire.Tag;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Where fuzzing starts: the bytes in the spec's vectors. */
final class Seeds {
  private static final int LONGEST_BYTES = 1 << 15;

  private Seeds() {}

  static List<byte[]> of(FuzzTarget target) throws IOException {
    return switch (target) {
      case CODEC -> fields("bytes", "block", "witness");
      case MESSAGE -> Stream.concat(fields("bytes").stream(), blankMessages()).toList();
      case PROOF -> fields("proof");
      case GENESIS -> fields("genesis");
      case VALIDATOR, MODULE -> fields("code");
      case FUNCTION ->
          List.of(
              code().returnIfInputOver(8, code().input()).toBytes(),
              code().i32(9).call(0).drop().input().call(4).toBytes());
    };
  }

  /** Each tag and one more byte, followed by as many zeros as make a message. */
  private static Stream<byte[]> blankMessages() {
    List<byte[]> blanks = new ArrayList<>();
    for (Tag tag : Tag.values()) {
      for (byte second = 0; second < 8; second++) {
        for (int length = 1; length < 200; length++) {
          blanks.add(Arrays.copyOf(new byte[] {(byte) tag.number(), second}, length));
        }
      }
    }
    return blanks.stream().filter(FuzzTarget.MESSAGE::run);
  }

  private static List<byte[]> fields(String... names) throws IOException {
    List<JsonNode> values = new ArrayList<>();
    Path vectors = Path.of(System.getProperty("repository.root"), "spec/vectors");
    try (Stream<Path> files = Files.list(vectors)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).sorted().toList()) {
        for (String line : Files.readAllLines(file)) {
          JsonNode request = JsonMapper.shared().readTree(line).get("request");
          Stream.of(names).map(request::path).forEach(values::add);
        }
      }
    }
    return values.stream()
        .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
        .filter(value -> value.isString() && value.stringValue().matches("0x(?:\\p{XDigit}{2})*+"))
        .map(JsonNode::stringValue)
        .distinct()
        .map(Hex::decode)
        .filter(bytes -> bytes.length <= LONGEST_BYTES)
        .toList();
  }
}
