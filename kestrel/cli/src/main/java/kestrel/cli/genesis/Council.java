package kestrel.cli.genesis;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;

/** The accounts that may replace the program, and how many of them must agree. */
public record Council(long threshold, List<Key> members) {
  private static final int MAX_MEMBERS = 16;

  static Council decode(byte[] bytes) {
    return ScaleReader.decode(bytes, in -> new Council(in.u32(), in.list(ScaleReader::key)));
  }

  /** The program asks this of every later council, and cannot ask it of the first. */
  Optional<String> flaw() {
    if (members.size() > MAX_MEMBERS) {
      return Optional.of(
          "has %d members, and the program reads at most %d"
              .formatted(members.size(), MAX_MEMBERS));
    }
    if (Set.copyOf(members).size() < members.size()) {
      return Optional.of("lists a member twice");
    }
    if (threshold > members.size()) {
      return Optional.of(
          "needs %d of its %d members, so no upgrade could ever pass"
              .formatted(threshold, members.size()));
    }
    return threshold < 2
        ? Optional.of("has a threshold below 2, so one stolen key could replace the program")
        : Optional.empty();
  }
}
