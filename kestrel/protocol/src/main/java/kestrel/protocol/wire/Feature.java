package kestrel.protocol.wire;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A part of the protocol that some nodes lack, since a network is upgraded one node at a time. A
 * node lists its own at the end of the name in its greeting, where an older one ignores them
 * (N3.1).
 */
public enum Feature {
  ROLLS(3),
  ACCOUNTS(4),
  WORDS(5),
  PINGS(6),
  TREES(7);

  /** Those that this version understands. */
  public static final Set<Feature> OURS = Set.of(ROLLS, ACCOUNTS, WORDS, PINGS, TREES);

  /** A node of 0.2.0 sends claims, copies and routes only to a peer that sets these. */
  private static final long ALWAYS_SET = 0b111;

  private static final Pattern ENDING = Pattern.compile(" \\+([0-9a-f]{1,16})\\z");

  private final long mask;

  Feature(int bit) {
    this.mask = 1L << bit;
  }

  /** The {@code client} of a greeting. */
  public static String append(String name, Set<Feature> features) {
    return name
        + " +"
        + Long.toHexString(ALWAYS_SET | features.stream().mapToLong(each -> each.mask).sum());
  }

  /** Those that a greeting's {@code client} lists, less any that this version has never met. */
  public static Set<Feature> listedIn(String client) {
    Matcher ending = ENDING.matcher(client);
    long bits = ending.find() ? Long.parseUnsignedLong(ending.group(1), 16) : 0;
    Set<Feature> listed = EnumSet.noneOf(Feature.class);
    Arrays.stream(values()).filter(each -> (bits & each.mask) != 0).forEach(listed::add);
    return Collections.unmodifiableSet(listed);
  }
}
