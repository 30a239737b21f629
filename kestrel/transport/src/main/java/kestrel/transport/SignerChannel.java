package kestrel.transport;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.wire.Address;

/**
 * One connection between a node and its signer (G1). One thread reads it. Any may send, and never
 * waits: an end that stops reading is cut off, so a hung node cannot hold up its partner.
 */
public final class SignerChannel implements AutoCloseable {
  /**
   * A node has one identity for its peers and its signer. Only this name tells its true connection
   * from one that a stranger has had it make, by giving it the signer's address as a peer's.
   */
  private static final String PROTOCOL = "tessera-signer";

  private static final int HANDSHAKE_MILLIS = 5000;

  /** Either end gives up a connection that has brought nothing for this long. */
  private static final int SILENT_UNITS = 3;

  private static final int FRAME_BYTES = 0xffff;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final long MAX_UNSENT_BYTES = 64 << 20;

  private final Socket socket;
  private final Key peer;
  private final DataInputStream in;
  private final OutputStream out;
  private final BlockingQueue<byte[]> unsent = new LinkedBlockingQueue<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final Thread writer;

  private SignerChannel(Socket socket, SSLSocket tls, List<Key> pinned, ChainParams params)
      throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    SSLParameters parameters = tls.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setApplicationProtocols(new String[] {PROTOCOL});
    tls.setSSLParameters(parameters);
    tls.setSoTimeout(HANDSHAKE_MILLIS);
    try {
      peer = AnyEd25519Key.identityOf(tls.getSession().getPeerCertificates());
    } catch (CertificateException e) {
      throw new IOException(e.getMessage(), e);
    } catch (StackOverflowError _) {
      // The JDK parses by recursion, before the other end has proved anything.
      throw new IOException("its certificate is nested too deeply");
    }
    if (!pinned.contains(peer)) {
      throw new IOException("its identity is " + peer + ", which is not in the settings");
    }
    if (!PROTOCOL.equals(tls.getApplicationProtocol())) {
      throw new IOException("it does not speak " + PROTOCOL + ": it is old, or called for a peer");
    }
    tls.setSoTimeout(Math.clamp(SILENT_UNITS * params.unitMillis(), 0, 1 << 30));
    in = new DataInputStream(new BufferedInputStream(tls.getInputStream(), BUFFER_BYTES));
    out = new BufferedOutputStream(tls.getOutputStream(), BUFFER_BYTES);
    writer = Thread.ofPlatform().name("signer-writer").daemon().start(this::writeAll);
  }

  public static SignerChannel dial(Identity own, Address address, Key pinned, ChainParams params)
      throws IOException {
    Socket socket = new Socket();
    try {
      socket.connect(new InetSocketAddress(address.host(), address.port()), HANDSHAKE_MILLIS);
      return new SignerChannel(socket, own.secure(socket, true), List.of(pinned), params);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** The caller closes the socket if this fails. */
  public static SignerChannel accept(
      Identity own, Socket socket, List<Key> pinned, ChainParams params) throws IOException {
    return new SignerChannel(socket, own.secure(socket, false), pinned, params);
  }

  public Key peer() {
    return peer;
  }

  /** Waits for a message, and gives with it those that have also arrived. */
  public List<SignerMessage> receive(int maxCount, long maxMessageBytes) throws IOException {
    List<SignerMessage> messages = new ArrayList<>();
    long bytes = 0;
    do {
      byte[] message = readMessage(maxMessageBytes);
      bytes += message.length;
      try {
        messages.add(SignerMessage.decode(message));
      } catch (DecodeException e) {
        throw new IOException("it sent what does not decode: " + e.getMessage(), e);
      }
    } while (in.available() > 0 && messages.size() < maxCount && bytes < 4 * BUFFER_BYTES);
    return messages;
  }

  public void send(SignerMessage message) {
    byte[] bytes = message.encode();
    if (unsentBytes.addAndGet(bytes.length) > MAX_UNSENT_BYTES) {
      close();
    } else {
      unsent.add(bytes);
    }
  }

  /** It closes the socket under TLS, whose own closing would wait for the other end. */
  @Override
  public void close() {
    writer.interrupt();
    closeSocket();
  }

  private void closeSocket() {
    try {
      socket.close();
    } catch (IOException _) {
      // The reader learns of it either way.
    }
  }

  /** N2, all in lane 1. */
  private byte[] readMessage(long maxBytes) throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    int flags;
    do {
      flags = in.readUnsignedByte();
      byte[] frame = new byte[in.readUnsignedByte() | in.readUnsignedByte() << 8];
      if ((flags & ~FrameQueue.END_FLAG) != FrameQueue.LANE_FLAG
          || frame.length == 0
          || message.size() + frame.length > maxBytes) {
        throw new IOException("it sent a frame of flags " + flags + " and length " + frame.length);
      }
      in.readFully(frame);
      message.write(frame);
    } while ((flags & FrameQueue.END_FLAG) == 0);
    return message.toByteArray();
  }

  private void writeAll() {
    try {
      while (true) {
        byte[] message = unsent.take();
        for (int at = 0; at < message.length; at += FRAME_BYTES) {
          int length = Math.min(FRAME_BYTES, message.length - at);
          boolean ends = at + length == message.length;
          out.write(FrameQueue.LANE_FLAG | (ends ? FrameQueue.END_FLAG : 0));
          out.write(length);
          out.write(length >> 8);
          out.write(message, at, length);
        }
        unsentBytes.addAndGet(-message.length);
        if (unsent.isEmpty()) {
          out.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      closeSocket();
    }
  }
}
