package lab.run;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Address;
import lab.scenario.Member;

/** Where nodes listen. */
public sealed interface Venue extends AutoCloseable {
  /** The node's own socket for peers, as others name it. */
  Address peer(Member node);

  /** What other nodes are told to dial. */
  Address advertised(Member node);

  Address listen(Member node);

  Address rpc(Member node);

  Address http(Member node);

  /** One of three more, on the node's own host, for a signer and the relay to it. */
  Address spare(Member node, int which);

  @Override
  default void close() throws IOException {}

  /**
   * Every node has a loopback address of its own and the same ports. A run holds a socket on the
   * last address of its block, so that other runs take another.
   *
   * @param relayed whether peers reach each other through the {@link Relay}
   */
  record OneMachine(ServerSocket reservation, int block, int port, boolean relayed)
      implements Venue {
    private static final int MAX_NODES = 254;

    public static OneMachine reserve(int nodes, int port, boolean relayed) throws IOException {
      if (nodes > MAX_NODES) {
        throw new OperatorError("one machine takes at most " + MAX_NODES + " nodes; see --hosts");
      }
      int first = ThreadLocalRandom.current().nextInt(256);
      for (int i = 0; i < 256; i++) {
        int block = (first + i) % 256;
        try {
          InetAddress last = InetAddress.getByName("127.1." + block + ".255");
          return new OneMachine(new ServerSocket(port, 1, last), block, port, relayed);
        } catch (BindException taken) {
          // Another run has this block.
        }
      }
      throw new OperatorError(
          "port "
              + port
              + " is taken on all of 127.1.0.0/16, or those are not loopback addresses here. See --port.");
    }

    @Override
    public Address peer(Member node) {
      return at(node, 0);
    }

    @Override
    public Address advertised(Member node) {
      return at(node, relayed ? 3 : 0);
    }

    @Override
    public Address listen(Member node) {
      return peer(node);
    }

    @Override
    public Address rpc(Member node) {
      return at(node, 1);
    }

    @Override
    public Address http(Member node) {
      return at(node, 2);
    }

    @Override
    public Address spare(Member node, int which) {
      return at(node, 4 + which);
    }

    @Override
    public void close() throws IOException {
      reservation.close();
    }

    private Address at(Member node, int offset) {
      return new Address("127.1." + block + "." + (node.index() + 1), port + offset);
    }
  }

  /** Every node has three ports of its own, so hosts may also be names of one machine. */
  record Hosts(List<String> names, int port) implements Venue {
    @Override
    public Address peer(Member node) {
      return at(names.get(node.host()), node, 0);
    }

    @Override
    public Address advertised(Member node) {
      return peer(node);
    }

    @Override
    public Address listen(Member node) {
      return at("0.0.0.0", node, 0);
    }

    @Override
    public Address rpc(Member node) {
      return at("127.0.0.1", node, 1);
    }

    @Override
    public Address http(Member node) {
      return at("127.0.0.1", node, 2);
    }

    @Override
    public Address spare(Member node, int which) {
      return at("127.0.0.1", node, 3 * ValidatorSet.MAX_MEMBERS + which);
    }

    private Address at(String host, Member node, int offset) {
      return new Address(host, port + 3 * node.index() + offset);
    }
  }
}
