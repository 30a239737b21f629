package kestrel.statesync;

import java.time.Duration;
import java.util.List;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.GetBlocks;

/**
 * N11: the peers that the operator has named. A quorum's signatures are not enough to join on: keys
 * whose stake is free can forge them, and a quorum of another client can be wrong.
 *
 * @param trustsAnyClient whether the operator takes another client's execution for Kestrel's
 */
public record NamedPeers(Source source, boolean trustsAnyClient, Duration patience)
    implements StateSync.Voucher {
  public interface Source {
    List<SyncPeers.Peer> peers() throws InterruptedException;
  }

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** One that is a little behind gets time to catch up. */
  @Override
  public boolean vouchesFor(Header pivot) throws InterruptedException {
    boolean isFinal = false;
    boolean mayComeYet = true;
    for (long start = System.nanoTime(); mayComeYet; Thread.sleep(PAUSE)) {
      List<SyncPeers.Peer> peers = source.peers();
      for (SyncPeers.Peer peer : peers) {
        if (hasFinalized(peer, pivot)) {
          if (peer.isKestrel() || trustsAnyClient) {
            return true;
          }
          isFinal = true;
        }
      }
      mayComeYet =
          (!isFinal || peers.stream().anyMatch(SyncPeers.Peer::isKestrel))
              && System.nanoTime() - start < patience.toNanos();
    }
    if (!isFinal) {
      throw new OperatorError(
          ("not joining: peers prove %s, but none of network.boot_nodes and network.pinned has"
                  + " finalized it. Check that they are up, caught up and have not diverged, and run"
                  + " this again.")
              .formatted(pivot));
    }
    return false;
  }

  private static boolean hasFinalized(SyncPeers.Peer peer, Header pivot)
      throws InterruptedException {
    BlockId finalized = peer.status().finalized();
    return finalized.number() > pivot.number()
        ? PeerComparison.headers(peer.source(), new GetBlocks.UpFrom(pivot.number()), 1)
            .contains(pivot)
        : finalized.equals(pivot.id());
  }
}
