package kestrel.statesync;

import kestrel.protocol.OperatorError;

/** There is nobody to ask. */
public final class NoPeers extends OperatorError {
  private static final long serialVersionUID = 1;

  public NoPeers() {
    super(
        "no peer takes this node's calls and serves it. Check that network.boot_nodes are up, on"
            + " this chain, and take callers that they have not pinned. Then run this again.");
  }
}
