package kestrel.pair.signer;

import java.util.List;
import kestrel.crypto.Hash;

/**
 * Where a {@link PairSigner} stood at one moment. The counts are since its start.
 *
 * @param oneClient whether a node is absent, or a pair's two nodes run the same client
 * @param missingKeys the seated keys that have a log here, were not found, and vote nowhere
 * @param lackedVotes the votes of its keys that it was shown, and that its logs lacked (G8.1)
 * @param refusedBeats the heartbeats that were beyond their node's share (G9)
 * @param dispute what the nodes disagree on, or empty
 * @param signedByBoth the wishes that both nodes agreed to
 * @param signedAlone those approved on one node's word
 */
public record SignerStatus(
    List<Node> nodes,
    boolean oneClient,
    int keys,
    int untrustedKeys,
    int missingKeys,
    long lackedVotes,
    long refusedBeats,
    String dispute,
    long disputes,
    long signedByBoth,
    long signedAlone) {

  /**
   * @param present whether its partner's wishes wait for it (G10)
   * @param chosen whether the operator has chosen it
   * @param bans the last blocks that it has refused
   */
  public record Node(
      String client,
      boolean connected,
      boolean present,
      boolean drafts,
      boolean chosen,
      long finalizedSlot,
      List<Hash> bans) {}

  public long presentNodes() {
    return nodes.stream().filter(Node::present).count();
  }
}
