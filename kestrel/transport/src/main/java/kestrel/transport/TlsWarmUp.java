package kestrel.transport;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A process's first handshake takes most of a second, which need not wait for its first peer. */
public final class TlsWarmUp {
  private TlsWarmUp() {}

  /** Shakes hands with itself, in memory, and says whether that succeeded. */
  public static boolean run() {
    try {
      Identity identity = Identity.random();
      EmbeddedChannel listener = endOf(identity.listenerTls());
      EmbeddedChannel dialler = endOf(identity.diallerTls());
      while (!dialler.outboundMessages().isEmpty()) {
        pass(dialler, listener);
        pass(listener, dialler);
      }
      boolean isDone = listener.pipeline().get(SslHandler.class).handshakeFuture().isSuccess();
      listener.finishAndReleaseAll();
      dialler.finishAndReleaseAll();
      return isDone;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static EmbeddedChannel endOf(SslContext context) {
    EmbeddedChannel channel = new EmbeddedChannel();
    SslHandler tls = Identity.withCheapGroups(context.newHandler(channel.alloc()));
    // There is no peer to be late, only a process that is paused or starved.
    tls.setHandshakeTimeoutMillis(0);
    channel.pipeline().addLast(tls);
    return channel;
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    while (from.readOutbound() instanceof Object bytes) {
      to.writeInbound(bytes);
    }
  }
}
