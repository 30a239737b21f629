package lab.bench;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** How the node did in the slots of which it was the first author. */
final class Turns {
  private final Timings announcements = new Timings("announce");
  private final List<Integer> sizes = new ArrayList<>();
  private long offered;
  private long leftOut;
  private int missed;

  /** Of the payments that it had been offered in good time, it left so many out. */
  void taken(double announcedMillis, int transactions, int offeredThen, int leftOutThen) {
    announcements.add(announcedMillis);
    sizes.add(transactions);
    offered += offeredThen;
    leftOut += leftOutThen;
  }

  /** No child of the head was announced within the slot. */
  void missed() {
    announcements.add(Double.POSITIVE_INFINITY);
    missed++;
  }

  void report(ObjectNode report) {
    announcements.summarize(report);
    announcements.list(report);
    report.put("turns_missed", missed);
    List<Integer> sorted = sizes.stream().sorted().toList();
    report.put(
        "authored_transactions_p50", sorted.isEmpty() ? null : sorted.get((sorted.size() - 1) / 2));
    report.put("authored_left_out_percent", offered == 0 ? null : 100.0 * leftOut / offered);
    sizes.forEach(report.putArray("authored_transactions")::add);
  }
}
