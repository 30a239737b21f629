package kestrel.node;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import kestrel.protocol.OperatorError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many clients each RPC listener may have. A connection is an open file, and a node that can
 * open no more can neither sign nor store.
 */
record ClientPlaces(int forPublic, int forOperator) {
  private static final Logger log = LoggerFactory.getLogger(ClientPlaces.class);

  /** Peers' handshakes take up to 256, and the status page 64. The rest is for peers. */
  private static final int OTHER_SOCKETS = 448;

  /** The operator's listener gets this part of the room, before the public one has its turn. */
  private static final int OPERATORS_PART = 8;

  /** Call once the chain is open, so that its files are counted. */
  static ClientPlaces inThisProcess(int wanted) {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    long limit = system.getMaxFileDescriptorCount();
    ClientPlaces places = within(limit, system.getOpenFileDescriptorCount(), wanted);
    if (places.forPublic < wanted) {
      log.warn(
          "This process may open {} files, so it takes {} RPC connections and not {}."
              + " Raise that limit with ulimit -n, or LimitNOFILE in its unit",
          limit,
          places.forPublic,
          wanted);
    }
    return places;
  }

  /** Half of what the other sockets leave stays free, since the database grows. */
  static ClientPlaces within(long limit, long open, int wanted) {
    long room = (limit - open - OTHER_SOCKETS) / 2;
    if (room < OPERATORS_PART) {
      throw new OperatorError(
          "this process may open only %d files, and has %d open. Raise that limit with ulimit -n, or LimitNOFILE in its unit"
              .formatted(limit, open));
    }
    long forOperator = Math.min(wanted, room / OPERATORS_PART);
    return new ClientPlaces((int) Math.min(wanted, room - forOperator), (int) forOperator);
  }
}
