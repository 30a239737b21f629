package lab.scenario;

import java.util.List;

/**
 * Some nodes: those that pass every filter given, or a random {@code count} or {@code share} of
 * them. An empty table is every node.
 *
 * @param step a step whose first turn's nodes these are, or empty
 */
public record Target(
    List<String> groups,
    List<String> names,
    String client,
    String role,
    List<String> regions,
    List<Integer> hosts,
    String step,
    int count,
    double share) {

  public static Target read(Section in) {
    return new Target(
        in.texts("group"),
        in.texts("name"),
        in.choice("client", "any", "kestrel", "ordo"),
        in.choice("role", "any", "validator", "candidate", "full"),
        in.texts("region"),
        in.hosts("hosts"),
        in.text("step", ""),
        in.count("count", 0),
        in.number("share", 1));
  }

  boolean admits(Member node) {
    return (groups.isEmpty() || groups.contains(node.group().name()))
        && (names.isEmpty() || names.contains(node.name()))
        && (client.equals("any") || client.equals(node.client().toString()))
        && (role.equals("any") || role.equalsIgnoreCase(node.group().role().name()))
        && (regions.isEmpty() || regions.contains(node.region()))
        && (hosts.isEmpty() || hosts.contains(node.place()));
  }

  int howManyOf(int admitted) {
    return count > 0 ? count : (int) Math.round(share * admitted);
  }
}
