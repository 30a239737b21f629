package lab.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.wire.Address;

/** A way to some peers on which all that they send shares one limited rate. */
final class NarrowLine implements AutoCloseable {
  private static final int CHUNK_BYTES = 16_384;

  /** A line that was idle, or whose thread overslept, may make up this much time. */
  private static final long BURST_NANOS = 5_000_000;

  private final double nanosPerByte;
  private final List<ServerSocket> doors = new ArrayList<>();
  private final List<Address> addresses = new ArrayList<>();
  private long freeAtNanos = System.nanoTime();

  /** With a rate of 0, the peers are reached directly. */
  NarrowLine(List<Address> peers, double mbPerSecond) throws IOException {
    this.nanosPerByte = 1000 / mbPerSecond;
    for (Address peer : peers) {
      addresses.add(mbPerSecond == 0 ? peer : openDoorTo(peer));
    }
  }

  List<Address> addresses() {
    return addresses;
  }

  private Address openDoorTo(Address peer) throws IOException {
    ServerSocket door = new ServerSocket(0, 0, InetAddress.getByName(peer.host()));
    doors.add(door);
    Thread.startVirtualThread(() -> accept(door, peer));
    return new Address(peer.host(), door.getLocalPort());
  }

  private void accept(ServerSocket door, Address peer) {
    try {
      while (true) {
        Socket near = door.accept();
        Socket far = new Socket(peer.host(), peer.port());
        Thread.startVirtualThread(() -> carry(near, far, 0));
        Thread.startVirtualThread(() -> carry(far, near, nanosPerByte));
      }
    } catch (IOException closed) {
      // The benchmark is over, or its validator is gone, which fails it.
    }
  }

  private void carry(Socket from, Socket to, double nanosEach) {
    byte[] chunk = new byte[CHUNK_BYTES];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(chunk)) > 0; ) {
        if (nanosEach > 0) {
          Thread.sleep(reserve((long) (length * nanosEach)));
        }
        to.getOutputStream().write(chunk, 0, length);
      }
    } catch (IOException | InterruptedException ended) {
      // Closing both ends tells the other.
    }
  }

  /** Takes the line for so long, after those who took it before. Gives the wait until that ends. */
  private synchronized Duration reserve(long nanos) {
    long nowNanos = System.nanoTime();
    freeAtNanos = Math.max(freeAtNanos, nowNanos - BURST_NANOS) + nanos;
    return Duration.ofNanos(freeAtNanos - nowNanos);
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket door : doors) {
      door.close();
    }
  }
}
