package lab.run;

import java.nio.file.Path;
import java.util.List;
import lab.scenario.Member;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import lab.scenario.Traffic;

/**
 * Where and when one host runs its share.
 *
 * @param folder for the nodes' data
 * @param out for the record
 */
public record Site(Plan plan, Venue venue, int host, Path folder, Path out, long genesisMillis) {
  public Scenario scenario() {
    return plan.scenario();
  }

  public long unitMillis() {
    return scenario().unitMillis();
  }

  public Path genesisFile() {
    return folder.resolve("genesis.bin");
  }

  public List<Member> members() {
    return plan.members().stream().filter(node -> node.host() == host).toList();
  }

  /** Whether other hosts keep to the same timetable, which this one therefore cannot stretch. */
  public boolean isTimed() {
    return venue instanceof Venue.Hosts;
  }

  /**
   * This host's place among the hosts of these nodes, and how many those are; -1 if it has none.
   */
  public Share shareOf(List<Member> nodes) {
    List<Integer> hosts = nodes.stream().map(Member::host).distinct().sorted().toList();
    return new Share(hosts.indexOf(host), hosts.size());
  }

  boolean sends(Traffic stream) {
    return shareOf(plan.endpointsOf(stream)).place() >= 0;
  }

  public record Share(int place, int of) {}
}
