package lab.sim.scale;

import java.util.HashMap;
import java.util.Map;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Lane;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/** One node's connections, and the one wire that all that it sends must share. */
final class Uplink {
  private static final long CONGESTED_MICROS = 500_000;

  private static final class Link {
    final TimedNode remote;
    long lastArrivalMicros;
    boolean isCongested;

    Link(TimedNode remote) {
      this.remote = remote;
    }
  }

  private final TimedNode node;
  private final Timeline timeline;
  private final long megabits;

  /** Both ends call a connection by the same id, which its dialler chose. */
  private final Map<PeerId, Link> links = new HashMap<>();

  private long dials;
  private long urgentFreeMicros;
  private long bulkFreeMicros;

  Uplink(TimedNode node, Timeline timeline, long megabits) {
    this.node = node;
    this.timeline = timeline;
    this.megabits = megabits;
  }

  /** TCP and TLS take two round trips, and the listener knows of the dialler half a trip later. */
  void dial(TimedNode remote) {
    PeerId id = new PeerId((long) node.index << 32 | ++dials);
    long oneWay = Costs.oneWay(node.index, remote.index);
    timeline.at(
        timeline.now() + 4 * oneWay,
        () -> {
          Link link = new Link(remote);
          carry(link, timeline.now(), () -> remote.uplink.open(id, new Link(node), null));
          open(id, link, remote.address);
        });
  }

  void send(PeerId id, Message message) {
    int bytes = message.encode().length + Costs.MESSAGE_OVERHEAD_BYTES;
    node.processor.run(
        Processor.Worker.NETWORK, Costs.ofCarrying(bytes), () -> transmit(id, message, bytes));
  }

  private void transmit(PeerId id, Message message, int bytes) {
    Link link = links.get(id);
    if (link == null) {
      return;
    }
    node.meter.count("messages out", 1);
    node.meter.count("bytes out", bytes);
    long micros = bytes * 8L / megabits;
    long now = timeline.now();
    bulkFreeMicros = Math.max(bulkFreeMicros, now) + micros;
    int hops = message instanceof Announce announce ? node.hopsOf(announce.header()) + 1 : 0;
    Runnable arrival = () -> link.remote.receive(new Event.Received(id, message, bytes), hops);
    if (message.lane() == Lane.URGENT) {
      urgentFreeMicros = Math.max(urgentFreeMicros, now) + micros;
      carry(link, urgentFreeMicros, arrival);
    } else {
      long arrivalMicros = bulkFreeMicros + Costs.oneWay(node.index, link.remote.index);
      timeline.post(link.remote.timeline, Math.max(arrivalMicros, link.lastArrivalMicros), arrival);
    }
    if (bulkFreeMicros - now > CONGESTED_MICROS && !link.isCongested) {
      setCongested(id, link, true);
      timeline.at(bulkFreeMicros, () -> setCongested(id, link, false));
    }
  }

  private void setCongested(PeerId id, Link link, boolean isSo) {
    link.isCongested = isSo;
    node.handle(new Event.Congested(id, isSo));
  }

  void close(PeerId id) {
    Link link = links.remove(id);
    if (link != null) {
      carry(link, timeline.now(), () -> link.remote.uplink.closed(id));
    }
  }

  private void open(PeerId id, Link link, @Nullable Address dialled) {
    links.put(id, link);
    node.handle(
        new Event.Connected(
            id,
            link.remote.identity,
            Origin.named(link.remote.address.toString()),
            dialled,
            node.address));
  }

  private void closed(PeerId id) {
    if (links.remove(id) != null) {
      node.handle(new Event.Disconnected(id, "it closed the connection", false));
    }
  }

  private void carry(Link link, long leavesMicros, Runnable arrival) {
    long micros = leavesMicros + Costs.oneWay(node.index, link.remote.index);
    link.lastArrivalMicros = Math.max(link.lastArrivalMicros, micros);
    timeline.post(link.remote.timeline, link.lastArrivalMicros, arrival);
  }
}
