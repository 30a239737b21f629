package kestrel.protocol.pair;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Heartbeat;

/** How a node makes and reads claims, whose secret only its signer has (G13). */
public sealed interface ClaimMessage extends SignerMessage {
  /** The node begins anew, in this run of the signer. */
  record Start(Challenge run) implements ClaimMessage {
    /** G14: the node can be told of other keys without starting anew. */
    public static final Start OFFER =
        new Start(ScaleReader.decode("keys come and go".getBytes(US_ASCII), Challenge::read));
  }

  /**
   * @param run the one that the node's claims bear until its next start
   */
  record Terms(long run, List<OfKey> keys) implements ClaimMessage {
    /**
     * @param covered a claim of this node's that needs no wait, since its partner held the key
     */
    public record OfKey(Key key, Term term, Claim covered) {}
  }

  record Draw(Key key, long base, boolean withdraw) implements ClaimMessage {}

  record Drawn(Key key, Challenge value, boolean withdraw) implements ClaimMessage {}

  /** Which of these are other processes' claims? A withdrawal among them is taken back. */
  record Read(long id, List<Challenge> values) implements ClaimMessage {
    /** As many as a block echoes (B7). */
    public static final int MAX_VALUES = 2000;
  }

  record Counted(long id, List<OfKey> claims) implements ClaimMessage {
    public record OfKey(Key key, Claim claim) {}
  }

  record Admitted(Key key, Claim claim) implements ClaimMessage {}

  /** The node has finalized this claim, which the log does not know (S15). */
  record Overtaken(Key key, Claim claim) implements ClaimMessage {}

  /**
   * What lets a draft go past the lease (S4). An empty one says that the node knows the message.
   */
  record Backers(List<Heartbeat> heartbeats) implements ClaimMessage {
    public static final int MAX_HEARTBEATS = 6000;
  }
}
