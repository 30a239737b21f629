package kestrel.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** The name under which peers keep a node's copies (R5.4). */
public record CopyName(long first, long second) implements Encodable, Comparable<CopyName> {
  /** Stands in a record for a peer that gave no name. */
  public static final CopyName NOBODY = new CopyName(0, 0);

  /** Stands in a record for this node, so no peer may use it. */
  public static final CopyName SELF = new CopyName(1, 0);

  /** That of a node with named keepers, which needs only its settings to find its copies. */
  public static CopyName of(String nodeName) {
    return of(Hash.of(nodeName.getBytes(UTF_8)));
  }

  public static CopyName of(Hash hash) {
    return read(new ScaleReader(hash.toBytes()));
  }

  public static CopyName read(ScaleReader in) {
    return new CopyName(in.u64(), in.u64());
  }

  @Override
  public void write(ScaleWriter out) {
    out.u64(first).u64(second);
  }

  /** Being ordered keeps a hash table quick when a peer chooses names that collide. */
  @Override
  public int compareTo(CopyName other) {
    int byFirst = Long.compare(first, other.first);
    return byFirst != 0 ? byFirst : Long.compare(second, other.second);
  }
}
