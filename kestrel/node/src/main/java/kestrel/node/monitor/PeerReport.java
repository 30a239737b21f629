package kestrel.node.monitor;

import java.util.List;
import java.util.Locale;
import kestrel.engine.Engine;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.api.Unreached;

/**
 * Whom a node is connected to, and why it is not connected to others.
 *
 * @param sharedIdentity whether it has lately met another process with its own identity
 */
public record PeerReport(
    String identity, boolean sharedIdentity, List<Present> connected, List<Absent> unreached) {
  private static final String HIDDEN = "(hidden)";

  public record Present(
      String identity,
      String address,
      String client,
      boolean dialled,
      boolean member,
      boolean pinned,
      long head,
      long finalized) {}

  public record Absent(String peer, String kind, String why) {}

  /** For the operator alone. Call on the consensus thread. */
  static PeerReport whole(Engine engine) {
    return of(engine, true);
  }

  /** For the status page, which others may see. It does not say where pinned peers are (N5.1). */
  static PeerReport discreet(Engine engine) {
    return of(engine, false);
  }

  private static PeerReport of(Engine engine, boolean showsPinned) {
    return new PeerReport(
        engine.identity().toString(),
        engine.isIdentityShared(),
        engine.peers().stream().map(peer -> present(peer, showsPinned)).toList(),
        engine.unreached().stream().map(peer -> absent(peer, showsPinned)).toList());
  }

  private static Present present(PeerSummary peer, boolean showsPinned) {
    return new Present(
        peer.identity().toString(),
        showsPinned || !peer.pinned() ? peer.address() : HIDDEN,
        peer.client(),
        peer.dialled(),
        peer.member(),
        peer.pinned(),
        peer.status().head().number(),
        peer.status().finalized().number());
  }

  private static Absent absent(Unreached peer, boolean showsPinned) {
    String kind = peer.kind().name().toLowerCase(Locale.ROOT);
    // The system's own words for a failure often name the address.
    return showsPinned || peer.kind() != Unreached.Kind.PINNED
        ? new Absent(peer.peer(), kind, peer.why())
        : new Absent(HIDDEN, kind, "see `kestrel peers`");
  }

  long absentPinned() {
    return unreached.stream().filter(peer -> peer.kind.equals("pinned")).count();
  }
}
