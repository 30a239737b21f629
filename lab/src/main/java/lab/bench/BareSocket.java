package lab.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.zip.CRC32C;

/** A WebSocket that costs its client less than its server, as a load generator's must. */
final class BareSocket implements AutoCloseable {
  private static final int TEXT = 0x81;
  private static final int EMPTY_PING = 0x8900;
  private static final int MASKED = 0x80;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int END_OF_HEADERS = 0x0d0a0d0a;
  private static final int PATIENCE_MILLIS = 30_000;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;
  private final byte[] piece = new byte[64 << 10];

  BareSocket(URI node) throws IOException {
    socket = new Socket(node.getHost(), node.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(PATIENCE_MILLIS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), piece.length));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), piece.length));
    out.writeBytes(
        """
        GET / HTTP/1.1\r
        Host: localhost\r
        Upgrade: websocket\r
        Connection: Upgrade\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        \r
        """);
    out.flush();
    for (int lastFour = 0; lastFour != END_OF_HEADERS; ) {
      lastFour = lastFour << 8 | in.readUnsignedByte();
    }
  }

  /** A request's text after its id. The parameters are strings. */
  static byte[] call(String method, String... params) {
    String list = params.length == 0 ? "" : '"' + String.join("\",\"", params) + '"';
    return ",\"method\":\"%s\",\"params\":[%s]}".formatted(method, list).getBytes(US_ASCII);
  }

  /** Goes out at the next {@link #flush}, under a mask of zeros. */
  void send(int id, byte[] call) throws IOException {
    byte[] start = ("{\"jsonrpc\":\"2.0\",\"id\":" + id).getBytes(US_ASCII);
    int length = start.length + call.length;
    if (length < TWO_BYTE_LENGTH) {
      out.writeShort(TEXT << 8 | MASKED | length);
    } else {
      out.writeInt((TEXT << 8 | MASKED | TWO_BYTE_LENGTH) << 16 | length);
    }
    out.writeInt(0);
    out.write(start);
    out.write(call);
  }

  void flush() throws IOException {
    out.flush();
  }

  byte[] receive() throws IOException {
    byte[] message = new byte[nextLength()];
    in.readFully(message);
    return message;
  }

  /** The checksum of the next message, which is not kept. */
  long receiveChecksum() throws IOException {
    CRC32C checksum = new CRC32C();
    for (int left = nextLength(); left > 0; left -= piece.length) {
      int length = Math.min(left, piece.length);
      in.readFully(piece, 0, length);
      checksum.update(piece, 0, length);
    }
    return checksum.getValue();
  }

  private int nextLength() throws IOException {
    int start = in.readUnsignedShort();
    while (start == EMPTY_PING) {
      start = in.readUnsignedShort();
    }
    if (start >> 8 != TEXT) {
      throw new IOException("the node sent something other than a whole text message");
    }
    int length = start & 0x7f;
    return length < TWO_BYTE_LENGTH
        ? length
        : length == TWO_BYTE_LENGTH ? in.readUnsignedShort() : (int) in.readLong();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
