package kestrel.protocol.block;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.protocol.scale.DecodeException;

/** The keys that author and vote, in their announced order (E4). */
public final class ValidatorSet {
  public static final int MAX_MEMBERS = 1000;

  private final List<Key> members;
  private final Map<Key, Integer> indices = new HashMap<>();

  /**
   * @throws DecodeException unless there are 1 to 1,000 keys, all different
   */
  public ValidatorSet(List<Key> members) {
    if (members.isEmpty() || members.size() > MAX_MEMBERS) {
      throw new DecodeException("a set cannot have " + members.size() + " members");
    }
    this.members = List.copyOf(members);
    for (Key member : members) {
      if (indices.putIfAbsent(member, indices.size()) != null) {
        throw new DecodeException("a set lists " + member + " twice");
      }
    }
  }

  public List<Key> members() {
    return members;
  }

  public Key member(int index) {
    return members.get(index);
  }

  /** The member's index, or -1 for a stranger. */
  public int indexOf(Key key) {
    return indices.getOrDefault(key, -1);
  }

  public boolean contains(Key key) {
    return indices.containsKey(key);
  }

  public int size() {
    return members.size();
  }

  /** F1's f: how many members may be faulty. */
  public int tolerated() {
    return (size() - 1) / 3;
  }

  /** F1's t: how many members make a quorum. */
  public int threshold() {
    return size() - tolerated();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ValidatorSet set && members.equals(set.members);
  }

  @Override
  public int hashCode() {
    return members.hashCode();
  }

  @Override
  public String toString() {
    return "a set of " + size();
  }
}
