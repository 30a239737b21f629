package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.function.Predicate;

/** Judges each HTTP request by its headers, before its body is kept or it becomes a WebSocket. */
final class Gate extends ChannelInboundHandlerAdapter {
  private final Service service;
  private final Predicate<List<String>> hasPlace;
  private boolean shut;

  /**
   * @param hasPlace is given the request's {@code X-Forwarded-For}
   */
  Gate(Service service, Predicate<List<String>> hasPlace) {
    this.hasPlace = hasPlace;
    this.service = service;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!shut && message instanceof HttpRequest request) {
      judge(context, request.headers());
    }
    if (shut) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  private void judge(ChannelHandlerContext context, HttpHeaders headers) {
    if (!service.access().allowsOrigin(headers.get(HttpHeaderNames.ORIGIN))) {
      refuse(context, Refusal.ORIGIN, "this Origin is not in rpc.origins");
    } else if (!service.access().allowsHost(headers.get(HttpHeaderNames.HOST))) {
      refuse(context, Refusal.HOST, "this Host is not in rpc.hosts");
    } else if (!hasPlace.test(headers.getAll("X-Forwarded-For"))) {
      shut(
          context,
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "there is no room for another connection from your address");
    }
  }

  private void refuse(ChannelHandlerContext context, Refusal refusal, String why) {
    service.count(refusal);
    shut(context, HttpResponseStatus.FORBIDDEN, why);
  }

  private void shut(ChannelHandlerContext context, HttpResponseStatus status, String why) {
    shut = true;
    byte[] body = ("{\"error\":\"" + why + "\"}").getBytes(UTF_8);
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    HttpUtil.setContentLength(response, body.length);
    HttpUtil.setKeepAlive(response, false);
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
