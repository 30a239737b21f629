package kestrel.signer;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.pair.SignerMessage.Progress;

/**
 * Where a {@link PairSigner} stood at one moment. The counts are since its start.
 *
 * @param rejections the drafts and blocks that a node has rejected
 * @param signedByBoth the votes and seals that both nodes agreed to
 * @param signedAlone those made on one node's word
 */
public record SignerStatus(
    List<Node> nodes,
    int keys,
    int untrustedKeys,
    List<Hash> bans,
    long rejections,
    long signedByBoth,
    long signedAlone) {
  /** {@code present} if its partner's wishes wait for it (G3). */
  public record Node(boolean connected, boolean present, Progress progress) {}
}
