package kestrel.engine.peers;

import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Tree.Portion;
import kestrel.protocol.wire.Tree.Role;

/** What a peer is to this node in the trees (N17.1). The package {@code trees} decides that. */
public final class TreeLink {
  /** The last that the peer sent, and the last that it was sent. */
  public Tree theirs = Tree.NONE;

  public Tree ours = Tree.NONE;

  /** As it says, if it is a member. */
  public Role role = Role.LEAF;

  public Portion takes = Portion.NOTHING;
  public Portion gives = Portion.NOTHING;

  public boolean isWitness;

  /** Whether both it and this node are roots. */
  public boolean isFellowRoot;

  public boolean isParent() {
    return takes != Portion.NOTHING && theirs.gives() != Portion.NOTHING;
  }

  public boolean isFirstParent() {
    return takes == Portion.ALL && theirs.gives() == Portion.ALL;
  }

  public boolean isChild() {
    return gives != Portion.NOTHING;
  }

  public boolean isFirstChild() {
    return gives == Portion.ALL;
  }

  /** Whether what enters the trees at this node goes on to the peer. */
  public boolean isUpward() {
    return isParent() || isFellowRoot;
  }

  public boolean isInUse() {
    return takes != Portion.NOTHING || isChild() || isFellowRoot;
  }
}
