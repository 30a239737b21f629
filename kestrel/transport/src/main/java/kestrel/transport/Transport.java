package kestrel.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.protocol.OutOfMemory;
import kestrel.protocol.Setback;
import kestrel.protocol.VitalThreads;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * A node's sockets. Any thread may call it, and no method but {@link #close} blocks.
 *
 * <p>It reports {@code Connected}, {@code DialFailed}, {@code DialNeedless}, {@code Received} and
 * {@code Disconnected} events. Each {@code Received} must be given back to {@link #handled}, or
 * reading from that peer stops. Calls that name a connection that has closed do nothing.
 */
public final class Transport implements PeerNetwork, AutoCloseable {
  private static final int MAX_CONNECTIONS = 512;
  private static final int CONNECT_MILLIS = 4000;
  private static final int HANDSHAKE_MILLIS = 10_000;
  private static final int CLOSE_SECONDS = 10;

  private final VitalThreads threads = new VitalThreads(new DefaultThreadFactory("network", true));
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, threads, SocketKind.BEST.handlers());
  private final EventLoop loop = group.next();
  private final ExecutorService vettedWorker = newWorker("network-worker");
  private final ExecutorService strangersWorker = newWorker("network-strangers");
  private final Share vetted = Share.ofVetted(loop, vettedWorker);
  private final Share strangers = Share.ofStrangers(loop, strangersWorker);
  private final Map<PeerId, PeerConnection> connections = new ConcurrentHashMap<>();
  private final Set<PeerId> dialsOfSelf = new HashSet<>();
  private final Identity identity;
  private final HandshakeLimiter handshakes = new HandshakeLimiter();
  private final Traffic traffic = new Traffic();
  private final Consumer<Event> events;
  private final SslContext listenerTls;
  private final SslContext diallerTls;
  private final Channel listener;
  private final InetSocketAddress bound;
  private long connectionsMade;

  /**
   * Starts listening.
   *
   * @param listen port 0 takes any free port; a specific host is also the source of all dials
   * @param events is called on the transport's threads, and must not block
   */
  public Transport(Identity identity, Address listen, Consumer<Event> events) throws IOException {
    this.events = events;
    this.identity = identity;
    this.listenerTls = identity.listenerTls();
    this.diallerTls = identity.diallerTls();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(SocketKind.BEST.listener())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(onOpen(this::accept))
            .bind(listen.host(), listen.port())
            .awaitUninterruptibly();
    this.listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for peers at " + listen + ": " + describe(binding.cause()));
    }
    this.bound = (InetSocketAddress) listener.localAddress();
  }

  public int port() {
    return bound.getPort();
  }

  public Traffic traffic() {
    return traffic;
  }

  @Override
  public boolean isConnected(PeerId peer) {
    return connections.containsKey(peer);
  }

  @Override
  public void dial(Address address, boolean mayBePrivate, Set<Key> spared) {
    // Looking up a name blocks, which the thread that carries votes must never do.
    Thread.startVirtualThread(() -> {
      InetSocketAddress remote = lookUp(address);
      try {
        SslContext tls = spared.isEmpty() ? diallerTls : identity.diallerTls(spared);
        onLoop(() -> connect(address, remote, mayBePrivate, tls));
      } catch (IOException e) {
        events.accept(new Event.DialFailed(address, describe(e)));
      }
    });
  }

  /** Draws one of a name's addresses, so that dialling again gets past one that is down (N5.1). */
  private static InetSocketAddress lookUp(Address address) {
    try {
      InetAddress[] all = InetAddress.getAllByName(address.host());
      return new InetSocketAddress(
          all[ThreadLocalRandom.current().nextInt(all.length)], address.port());
    } catch (UnknownHostException _) {
      return InetSocketAddress.createUnresolved(address.host(), address.port());
    }
  }

  @Override
  public void send(PeerId peer, Message message, Runnable whenGone) {
    onLoop(() -> {
      PeerConnection connection = connections.get(peer);
      if (connection == null) {
        whenGone.run();
      } else {
        connection.send(message, whenGone);
      }
    });
  }

  /** Writes bytes into the TLS stream as they are, for tests of how a peer takes garbage. */
  public void sendUnframed(PeerId peer, byte[] bytes) {
    with(peer, connection -> connection.sendUnframed(bytes));
  }

  @Override
  public void handled(Event.Received received) {
    if (connections.get(received.peer()) instanceof PeerConnection connection
        && connection.noteHandled(received.bytes())) {
      onLoop(connection::takeTurn);
    }
  }

  @Override
  public void pause(PeerId peer, long millis) {
    with(peer, connection -> connection.pause(millis));
  }

  @Override
  public void vet(PeerId peer, boolean isVetted) {
    with(
        peer,
        connection -> {
          connection.moveTo(isVetted ? vetted : strangers);
          if (isVetted) {
            handshakes.spare(connection.origin());
          }
        });
  }

  @Override
  public void disconnect(PeerId peer, String reason) {
    with(
        peer,
        connection -> {
          if (dialsOfSelf.contains(peer)) {
            // The listener's handshake ends later. A node that never saw that end would think it a
            // copy's.
            loop.schedule(
                () -> with(peer, open -> open.close(reason)),
                HANDSHAKE_MILLIS,
                TimeUnit.MILLISECONDS);
          } else {
            connection.close(reason);
          }
        });
  }

  @Override
  public void close() {
    // A connection accepted while the loop stops would be logged with a stack trace.
    listener.close().awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS);
    threads.release();
    group
        .shutdownGracefully(0, 2, TimeUnit.SECONDS)
        .awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS);
    vettedWorker.shutdownNow();
    strangersWorker.shutdownNow();
  }

  private static Throwable rootOf(Throwable error) {
    return error.getCause() == null ? error : rootOf(error.getCause());
  }

  static String describe(Throwable error) {
    Throwable cause = rootOf(error);
    // Netty puts the name of the system call first.
    return cause.getMessage() == null
        ? cause.getClass().getSimpleName()
        : cause.getMessage().replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
  }

  private void accept(SocketChannel channel) {
    if (connections.size() < MAX_CONNECTIONS
        && handshakes.admit(channel, channel.remoteAddress().getAddress())) {
      shakeHands(channel, null, listenerTls);
    } else {
      channel.close();
    }
  }

  private void connect(
      Address address, InetSocketAddress remote, boolean mayBePrivate, SslContext tls) {
    if (remote.isUnresolved()) {
      events.accept(new Event.DialFailed(address, "no such host"));
      return;
    }
    if (!mayBePrivate && Origins.of(remote.getAddress()).isPrivate()) {
      events.accept(new Event.DialFailed(address, "it is private, and was heard of from outside"));
      return;
    }
    Bootstrap dialler =
        new Bootstrap()
            .group(group)
            .channel(SocketKind.BEST.connection())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            // Or the source port, lingering after a close, could keep a node from listening on it.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new ChannelInboundHandlerAdapter());
    if (!bound.getAddress().isAnyLocalAddress()) {
      dialler.localAddress(bound.getAddress(), 0);
    }
    ChannelFuture connecting = dialler.connect(remote);
    connecting.addListener(_ -> {
      if (connecting.isSuccess()) {
        shakeHands((SocketChannel) connecting.channel(), address, tls);
      } else {
        events.accept(new Event.DialFailed(address, describe(connecting.cause())));
      }
    });
  }

  private void shakeHands(SocketChannel channel, @Nullable Address dialled, SslContext context) {
    SocketKind.tune(channel);
    boolean isDialled = dialled != null;
    Inflow inflow =
        new Inflow(channel, originOf(channel), isDialled ? vetted : strangers, isDialled);
    SslHandler tls =
        Identity.withCheapGroups(context.newHandler(channel.alloc(), inflow::runHandshakeTask));
    tls.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
    tls.setCloseNotifyFlushTimeoutMillis(200);
    tls.handshakeFuture()
        .addListener(handshake -> {
          handshakes.leave(channel);
          if (handshake.isSuccess()) {
            open(channel, tls, inflow, dialled);
          } else if (dialled != null && rootOf(handshake.cause()) instanceof AnyEd25519Key.Spared) {
            channel.close();
            events.accept(new Event.DialNeedless(dialled));
          } else {
            refuse(channel, dialled, handshake.cause());
          }
        });
    channel.pipeline().addLast(inflow, tls, inflow.afterTls(), new CloseOnError());
  }

  private void open(
      SocketChannel channel, SslHandler tls, Inflow inflow, @Nullable Address dialled) {
    Key identity;
    try {
      identity = AnyEd25519Key.identityOf(tls.engine().getSession().getPeerCertificates());
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      refuse(channel, dialled, e);
      return;
    }
    PeerId peer = new PeerId(++connectionsMade);
    channel.pipeline().remove(CloseOnError.class);
    connections.put(peer, new PeerConnection(peer, channel, inflow, events, traffic));
    channel.closeFuture().addListener(_ -> connections.remove(peer));
    if (dialled != null && identity.equals(this.identity.key())) {
      dialsOfSelf.add(peer);
      channel.closeFuture().addListener(_ -> dialsOfSelf.remove(peer));
    }
    Address local = new Address(channel.localAddress().getAddress().getHostAddress(), port());
    events.accept(new Event.Connected(peer, identity, inflow.origin(), dialled, local));
  }

  private static Origin originOf(SocketChannel channel) {
    return Origins.of(channel.remoteAddress().getAddress());
  }

  private void refuse(Channel channel, @Nullable Address dialled, Throwable why) {
    Setback.HANDSHAKE.note(why);
    channel.close();
    if (dialled != null) {
      events.accept(new Event.DialFailed(dialled, describe(why)));
    }
  }

  private void with(PeerId peer, Consumer<PeerConnection> action) {
    onLoop(() -> {
      PeerConnection connection = connections.get(peer);
      if (connection != null) {
        action.accept(connection);
      }
    });
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException closed) {
      // The transport has closed, and with it every connection that the task could concern.
    }
  }

  private static ExecutorService newWorker(String name) {
    return Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, true));
  }

  private static ChannelInitializer<SocketChannel> onOpen(Consumer<SocketChannel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        action.accept(channel);
      }
    };
  }

  /** A stranger's failed handshake is not worth a line in the log. */
  private static final class CloseOnError extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      OutOfMemory.escalate(error);
      context.close();
    }
  }
}
