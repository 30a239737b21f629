package kestrel.engine.api;

import kestrel.protocol.wire.Tree;

/** Where the node stands in the trees (N17). */
public record TreePlace(Tree.Role role, boolean isFed, int parents, int children) {
  public static final TreePlace NOWHERE = new TreePlace(Tree.Role.LEAF, false, 0, 0);
}
