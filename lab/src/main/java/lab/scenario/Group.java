package lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import lab.network.Build;

/**
 * Like nodes, named {@code NAME-0} and up. The first {@code kestrels} of them run Kestrel.
 *
 * @param ordoDrafts whether a pair's signer lists its second node first, which then drafts
 * @param twinOf a group whose keys these nodes also hold, or empty
 * @param behind the group of sentries that are these nodes' only peers, or empty
 * @param cores those that its nodes share, as {@code taskset} lists them, or empty for all
 * @param nice how far its nodes give way to others on their cores, as {@code nice} counts it
 * @param starts whether they start with the run, rather than in a step
 */
public record Group(
    String name,
    int count,
    int kestrels,
    Build build,
    Pairing pairing,
    boolean ordoDrafts,
    Role role,
    int keys,
    String twinOf,
    String behind,
    List<Integer> hosts,
    String region,
    String cores,
    int nice,
    boolean starts,
    boolean byzantine,
    Map<String, Object> settings,
    Map<String, Object> kestrelSettings,
    Map<String, Object> ordoSettings,
    Map<String, Object> environment) {

  /** A candidate has funded keys that are not in the first set. */
  public enum Role {
    VALIDATOR,
    CANDIDATE,
    FULL
  }

  /**
   * With a signer, each of the group's {@code count} is two nodes, {@code NAME-0a} and {@code b}.
   */
  public enum Pairing {
    NONE,
    /** A Kestrel and an Ordo. */
    PAIR,
    /** Two Kestrels, both of which must agree. */
    KESTREL_PAIR,
    /** Two Kestrels, either of which may sign. */
    FAILOVER
  }

  /** The programs through which its nodes are started. */
  public List<String> launcher() {
    List<String> line = new ArrayList<>();
    if (!cores.isEmpty()) {
      line.addAll(List.of("taskset", "-c", cores));
    }
    if (nice > 0) {
      line.addAll(List.of("nice", "-n", Integer.toString(nice)));
    }
    return line;
  }

  static Group read(String name, Section in) {
    int count = in.count("count", 1);
    double mixedShare = in.number("kestrel_share", 0.35);
    String client =
        in.choice("client", "mixed", "kestrel", "ordo", "pair", "kestrel-pair", "failover");
    Pairing pairing =
        switch (client) {
          case "pair" -> Pairing.PAIR;
          case "kestrel-pair" -> Pairing.KESTREL_PAIR;
          case "failover" -> Pairing.FAILOVER;
          default -> Pairing.NONE;
        };
    int kestrels =
        switch (client) {
          case "kestrel" -> count;
          case "ordo" -> 0;
          default -> (int) Math.round(count * mixedShare);
        };
    Role role =
        Role.valueOf(in.choice("role", "validator", "candidate", "full").toUpperCase(Locale.ROOT));
    return new Group(
        name,
        count,
        kestrels,
        Scenario.build(in),
        pairing,
        in.flag("ordo_drafts", false),
        role,
        role == Role.FULL ? 0 : in.count("keys", 1),
        in.text("twin_of", ""),
        in.text("behind", ""),
        in.hosts("hosts"),
        in.text("region", ""),
        in.text("cores", ""),
        in.count("nice", 0),
        in.flag("starts", true),
        in.flag("byzantine", false),
        in.passedOn("settings"),
        in.passedOn("kestrel_settings"),
        in.passedOn("ordo_settings"),
        in.passedOn("environment"));
  }
}
