package kestrel.statesync;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongFunction;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Request;
import kestrel.transport.Identity;
import kestrel.transport.Transport;

/** {@link SyncLinks} on real sockets and a real clock. */
public final class NetworkSyncPeers implements SyncPeers, AutoCloseable {
  private final Transport transport;
  private final SyncLinks links;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public NetworkSyncPeers(Header genesis, Identity identity, Address listen, FirstPeers first)
      throws IOException {
    Address anyPort = new Address(listen.host(), 0);
    transport = new Transport(identity, anyPort, this::handle);
    links = new SyncLinks(genesis, transport, first);
    timer.scheduleWithFixedDelay(links::tick, 0, 1, SECONDS);
  }

  private void handle(Event event) {
    links.handle(event);
  }

  @Override
  public Reply ask(LongFunction<Request> withId) throws InterruptedException {
    return links.ask(withId);
  }

  @Override
  public List<Peer> peers() throws InterruptedException {
    return links.peers();
  }

  @Override
  public List<SyncPeers.Peer> named() throws InterruptedException {
    return links.named();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    transport.close();
  }
}
