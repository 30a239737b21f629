package kestrel.node;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Transactions;
import kestrel.transport.PeerNetwork;
import org.jspecify.annotations.Nullable;

/** One life of a {@link TestNode}'s connections, which deliver at once. */
final class TestWires implements PeerNetwork {
  private record FarEnd(TestWires wires, PeerId id) {}

  private final TestNetwork network;
  private final TestNode node;
  private final Consumer<Event> events;
  private final Map<PeerId, FarEnd> connections = new LinkedHashMap<>();
  private final List<Message> sent = new ArrayList<>();
  private long connectionsMade;
  private boolean isCut;
  private boolean isPulled;
  private boolean confirmsFalsely;

  private Predicate<Message> isLost = _ -> false;

  TestWires(TestNetwork network, TestNode node, Consumer<Event> events) {
    this.network = network;
    this.node = node;
    this.events = events;
  }

  /** Every message that has left the node. */
  <T> List<T> sent(Class<T> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Ends every connection, and allows no new one. */
  void cut() {
    isCut = true;
    List.copyOf(connections.keySet()).forEach(peer -> disconnect(peer, "it was cut off"));
  }

  /** From now on, these messages never reach this node. */
  void lose(Predicate<Message> which) {
    isLost = which;
  }

  /** Loses every message both ways, and allows no new connection, but tells nobody. */
  void pull() {
    isCut = true;
    isPulled = true;
  }

  /** While this holds, every KeepFor is answered with Kept, and no transaction reaches the node. */
  void confirmFalsely(boolean does) {
    confirmsFalsely = does;
  }

  void heal() {
    if (isPulled) {
      cut();
    }
    isPulled = false;
    isCut = false;
  }

  boolean isCut() {
    return isCut;
  }

  @Override
  public void dial(Address address, boolean mayBePrivate, Set<Key> spared) {
    TestWires far = network.reachableAt(address).map(TestNode::wires).orElse(null);
    if (far == null || isCut) {
      events.accept(new Event.DialFailed(address, "it cannot be reached"));
      return;
    }
    if (spared.contains(far.node.identity())) {
      events.accept(new Event.DialNeedless(address));
      return;
    }
    FarEnd here = new FarEnd(this, new PeerId(++connectionsMade));
    FarEnd there = new FarEnd(far, new PeerId(++far.connectionsMade));
    open(here.id(), there, address);
    far.open(there.id(), here, null);
  }

  @Override
  public boolean isConnected(PeerId peer) {
    return connections.containsKey(peer);
  }

  @Override
  public void send(PeerId peer, Message message, Runnable whenGone) {
    if (connections.get(peer) instanceof FarEnd(TestWires far, PeerId id)
        && !far.isLost.test(message)
        && !isPulled
        && !far.isPulled) {
      byte[] bytes = message.encode();
      sent.add(message);
      far.receive(id, Message.decode(bytes), bytes.length);
    }
    whenGone.run();
  }

  @Override
  public void handled(Event.Received received) {}

  @Override
  public void pause(PeerId peer, long millis) {}

  @Override
  public void vet(PeerId peer, boolean isVetted) {}

  @Override
  public void disconnect(PeerId peer, String reason) {
    if (connections.remove(peer) instanceof FarEnd(TestWires far, PeerId id)) {
      events.accept(new Event.Disconnected(peer, reason, false));
      far.disconnect(id, "it closed the connection");
    }
  }

  private void receive(PeerId peer, Message message, int bytes) {
    if (confirmsFalsely && message instanceof KeepFor(_, List<Transaction> transactions)) {
      send(peer, new Kept(transactions.stream().map(Transaction::hash).toList()));
    } else if (!(confirmsFalsely && message instanceof Transactions)) {
      events.accept(new Event.Received(peer, message, bytes));
    }
  }

  private void open(PeerId id, FarEnd far, @Nullable Address dialled) {
    connections.put(id, far);
    TestNode other = far.wires().node;
    Origin origin = Origin.named(other.address().host());
    events.accept(new Event.Connected(id, other.identity(), origin, dialled, node.address()));
  }
}
