package kestrel.engine.api;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Hello;
import org.jspecify.annotations.Nullable;

/**
 * How a node presents itself, and whom it keeps connected (N3, N5).
 *
 * @param advertise where others can dial it; if null, each connection's local address
 * @param proofs one for each of its validator keys, over {@code identity}
 * @param maxPeers half are dialled; up to three times {@code validatorPeers} members come on top
 * @param discovery false to dial the boot nodes, all of them, and no others
 * @param followVotes true to follow votes even without a key; a node with one always does
 */
public record NetworkSettings(
    Key identity,
    String client,
    @Nullable Address advertise,
    List<Hello.Proof> proofs,
    List<Address> bootNodes,
    int maxPeers,
    int validatorPeers,
    boolean discovery,
    boolean followVotes) {

  public boolean followsVotes() {
    return followVotes || !proofs.isEmpty();
  }

  public NetworkSettings withProofs(List<Hello.Proof> newProofs) {
    return new NetworkSettings(
        identity,
        client,
        advertise,
        newProofs,
        bootNodes,
        maxPeers,
        validatorPeers,
        discovery,
        followVotes);
  }
}
