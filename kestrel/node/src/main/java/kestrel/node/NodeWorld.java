package kestrel.node;

import java.util.random.RandomGenerator;
import kestrel.chain.Blockchain;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.node.loop.Clock;
import kestrel.node.loop.Threads;
import kestrel.pair.link.SignerLink;
import kestrel.protocol.block.Challenge;
import kestrel.signer.Signer;
import org.jspecify.annotations.Nullable;

/**
 * All that a node takes from the machine it runs on, but for its sockets, which it is handed last.
 * {@link KestrelNode} opens the real things, and a test brings its own.
 *
 * @param remoteSigner if there is one, {@code signer} has no keys (G1)
 * @param rounds the folder of the signing logs, which also has what their votes need (S3.2)
 * @param transactions where clients' transactions are kept until they are final
 * @param keepers the folder of the list of keepers, which is outside the data folder (R5.4)
 * @param identity the key by which peers know this node (N1)
 * @param identitySecret a hash of that key's secret, which names the node's copies (R5.4)
 * @param challenge new at each start, so that old blocks cannot pass for fresh ones (S2)
 * @param random for the choice of peers, and nothing that is secret
 */
record NodeWorld(
    Clock clock,
    Threads threads,
    Blockchain chain,
    Signer signer,
    @Nullable SignerLink remoteSigner,
    Disk rounds,
    Disk transactions,
    Disk keepers,
    Key identity,
    Hash identitySecret,
    Challenge challenge,
    RandomGenerator random) {}
