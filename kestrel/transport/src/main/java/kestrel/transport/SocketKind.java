package kestrel.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Linux's own sockets where they load, since Java's cannot bound what the kernel holds unsent. */
record SocketKind(
    IoHandlerFactory handlers,
    Class<? extends ServerSocketChannel> listener,
    Class<? extends SocketChannel> connection) {
  static final SocketKind BEST =
      Epoll.isAvailable()
          ? new SocketKind(
              EpollIoHandler.newFactory(), EpollServerSocketChannel.class, EpollSocketChannel.class)
          : new SocketKind(
              NioIoHandler.newFactory(), NioServerSocketChannel.class, NioSocketChannel.class);

  /** What has left the {@link FrameQueue} can no longer be overtaken by a vote, so little may. */
  private static final int UNSENT_BYTES = 32 << 10;

  static void tune(SocketChannel channel) {
    channel.config().setTcpNoDelay(true);
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(UNSENT_BYTES / 2, UNSENT_BYTES));
    if (channel instanceof EpollSocketChannel) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) UNSENT_BYTES);
    }
  }
}
