package kestrel.protocol.pair;

import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/** Anything that a node and its signer say to each other (G1). */
public sealed interface SignerMessage extends Encodable
    permits Wish,
        SignerMessage.Keys,
        SignerMessage.Progress,
        SignerMessage.Answer,
        SignerMessage.Pair,
        SignerMessage.Voted,
        SignerMessage.Sealed,
        SignerMessage.Rejoined,
        SignerMessage.Sign,
        SignerMessage.Signed,
        SignerMessage.Ask,
        SignerMessage.Show,
        SignerMessage.Trial,
        SignerMessage.Tried,
        SignerMessage.Heard,
        ClaimMessage {
  /** The signer's keys. {@code run} is new whenever what a node knew of them may be wrong (G8). */
  record Keys(Hash genesisHash, Challenge run, List<Trust> keys) implements SignerMessage {
    public record Trust(Key key, boolean trusted) {}

    /** "signer" and the byte 3, which a node of 0.2.0 looks for (G1). */
    private static final long RUN_PREFIX = 0x7369676e6572_03_00L;

    public static Challenge drawRun(RandomGenerator random) {
      return new Challenge(RUN_PREFIX | random.nextInt(256), random.nextLong());
    }
  }

  /** Where a node stands. It also shows that the node runs. */
  record Progress(
      String client, boolean diverged, Position position, Hash finalized, long finalizedSlot)
      implements SignerMessage {}

  record Answer(Hash id, Reply reply) implements SignerMessage {}

  /**
   * How a node stands with its partner. It also shows that the signer runs.
   *
   * @param drafts whether this node is the drafter (G6)
   * @param bans the blocks that the partner has refused (G4)
   * @param dispute what the two disagree on, or empty
   */
  record Pair(Partner partner, boolean drafts, List<Hash> bans, String dispute)
      implements SignerMessage {
    public boolean isInDispute() {
      return !dispute.isEmpty();
    }
  }

  /** The ordinals are the tags. */
  enum Partner {
    /** The signer serves one node. */
    NONE,
    PRESENT,
    ABSENT,
    /** The partner signs alone, because this node is absent. */
    ALONE,
    /** Both are present, but they run one client, and so share its bugs. */
    SAME_CLIENT;

    public boolean areBothPresent() {
      return this == PRESENT || this == SAME_CLIENT;
    }
  }

  /** From the signer, a vote in its log. From a node, one that the log may have lost (G8). */
  record Voted(Vote vote) implements SignerMessage {}

  record Sealed(Header header) implements SignerMessage {}

  /** S14 has made this key voting, though its log is untrusted (G8). */
  record Rejoined(Challenge run, Key key) implements SignerMessage {}

  /** Asks for a signature that needs no log (G9). */
  record Sign(long id, Key key, byte[] message) implements SignerMessage {}

  record Signed(long id, @Nullable Signature signature) implements SignerMessage {}

  /** What a node lacks to judge its partner's wish (G5). */
  sealed interface Ask extends SignerMessage {}

  record AskBlock(Hash block) implements Ask {}

  record AskVotes(long setId) implements Ask {}

  sealed interface Show extends SignerMessage {}

  record ShowBlock(Block block) implements Show {}

  record ShowVotes(List<Vote> votes) implements Show {}

  /** Bodies that are executed only to see whether the two nodes agree on them (G7). */
  record Trial(long id, Hash parent, long slot, Key author, List<Rooted> bodies)
      implements SignerMessage {
    public record Rooted(Body body, Hash root) {}
  }

  /** For the first bodies of a {@link Trial}, whether the partner got the same root. */
  record Tried(long id, List<Boolean> agrees) implements SignerMessage {}

  /** A node has heard one of its keys say this. The signer repeats it if a twin did (G8.1). */
  record Heard(Beat beat) implements SignerMessage {}

  static SignerMessage decode(byte[] bytes) {
    return SignerCodec.decode(bytes);
  }

  static long maxBytes(ChainParams params) {
    return params.maxBodyBytes() + (2L << 20);
  }

  @Override
  default void write(ScaleWriter out) {
    SignerCodec.write(this, out);
  }
}
