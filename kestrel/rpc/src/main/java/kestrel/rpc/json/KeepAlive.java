package kestrel.rpc.json;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;

/** Pings a quiet WebSocket, which a proxy would otherwise close (R3.2). */
final class KeepAlive extends IdleStateHandler {
  static final int QUIET_SECONDS = 20;

  KeepAlive() {
    super(0, QUIET_SECONDS, 0);
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    context.writeAndFlush(new PingWebSocketFrame());
  }
}
