package kestrel.engine.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.PinnedPeer;
import kestrel.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/** All that can happen to an {@link kestrel.engine.Engine}. */
public sealed interface Event {
  /**
   * Nothing but time: due at {@link kestrel.engine.Engine#wakeMillis}, and harmless at any other
   * moment.
   *
   * @param lateMillis how long it waited for a core and behind other events, which is how the
   *     engine knows that it is short of time
   */
  record Tick(long lateMillis) implements Event {
    public Tick() {
      this(0);
    }
  }

  /**
   * The wall clock has been set, and is now this far ahead of the timer. At the start that is 0.
   */
  record WallClockMoved(long offsetMillis) implements Event {}

  /**
   * A handshake has finished (N1).
   *
   * @param dialled the address of the {@link Effect.Dial} that this answers, if this node dialled
   * @param local this end's IP, with the port that the node listens on
   */
  record Connected(
      PeerId peer, Key identity, Origin origin, @Nullable Address dialled, Address local)
      implements Event {}

  /** Answers {@link Effect.Dial}. */
  record DialFailed(Address address, String reason) implements Event {}

  /** Answers an {@link Effect.Dial} that has led to a peer which it was to spare. */
  record DialNeedless(Address address) implements Event {}

  /** What the operator says of a peer while the node runs. */
  sealed interface OfOperator extends Event {}

  record PeerPinned(PinnedPeer peer) implements OfOperator {}

  /** Whoever is at this address is to be kept connected, room or not. */
  record AddressAdded(Address address) implements OfOperator {}

  record PeerDropped(Key identity) implements OfOperator {}

  /**
   * A connection has ended, whichever side ended it. {@code garbled} if for bytes that did not
   * decode.
   */
  record Disconnected(PeerId peer, String reason, boolean garbled) implements Event {}

  /** A message has arrived, and was this long. */
  record Received(PeerId peer, Message message, int bytes) implements Event {}

  /** Answers {@link Effect.Verify}: this many signatures were good, before the first bad one. */
  record Checked(SignatureCheck check, int good, @Nullable ValidJustification justification)
      implements Event {}

  /** Answers {@link Effect.Serve}, once the answer has left the peer's queue or been dropped. */
  record Served(PeerId peer, int bytes) implements Event {}

  /** The peer names another finalized chain: ask for its justifications from this set on (D4). */
  record Doubted(PeerId peer, long setId) implements Event {}

  /**
   * The driver has a request of its own, for the peer whose turn this is. The listener hears the
   * answer if one comes, or at once of none if no peer can be asked. It must not block.
   */
  record Inquiry(long turn, LongFunction<Request> withId, Consumer<Optional<Answer>> listener)
      implements Event {}

  /**
   * Answers {@link Effect.Execute}. A local fault is no verdict, and has no event.
   *
   * @param fuel what its transactions used, or 0 if that is not known
   */
  record Executed(Hash block, boolean valid, long fuel) implements Event {
    public Executed(Hash block, boolean valid) {
      this(block, valid, 0);
    }
  }

  /** Answers {@link Effect.Build}. */
  record Built(UnsealedHeader header, Body body) implements Event {}

  /** Answers {@link Effect.Build}. */
  record BuildFailed() implements Event {}

  /** Answers {@link Effect.Persist}. */
  record Persisted() implements Event {}

  /** Answers {@link Effect.Sign}. */
  record Signed(SigningResult signatures) implements Event {}

  /** Answers {@link Effect.Sign} or {@link Effect.Persist}: nothing more is signed (S3). */
  record SigningFailed() implements Event {}

  /** An operator's change of keys waits for an {@link Effect.ChangeKeys}. */
  record KeyChangeWanted() implements Event {}

  /**
   * Answers {@link Effect.ChangeKeys}. The finalized chain has been read for the logs (S13.3).
   *
   * @param come these take the place of any with the same key
   * @param challenge newly drawn
   * @param proofs of all the keys that the node now has (N3)
   */
  record KeysChanged(
      List<Key> gone,
      List<SigningLog> come,
      Map<Key, ClaimSecret> claimSecrets,
      Challenge challenge,
      List<Hello.Proof> proofs)
      implements Event {}

  /** Answers {@link Effect.Finalize}, with the rules in the new F's state if it has any (X12). */
  record Finalized(@Nullable StakeRules rules) implements Event {
    public Finalized() {
      this(null);
    }
  }

  /** Answers {@link Effect.Admit}: the pool has judged this many. */
  record Admitted(int count) implements Event {}

  /**
   * Whether the peer takes what it is sent more slowly than that comes. At the start it does not.
   */
  record Congested(PeerId peer, boolean isCongested) implements Event {}

  /**
   * These have entered the pool, come back to it, or changed rank. {@code local} if from this
   * node's clients.
   */
  record Pooled(List<RankedTransaction> transactions, boolean local) implements Event {}

  /** A client has asked for a next nonce, so the node must relay (N13.1). */
  record PoolUsed() implements Event {}

  /** These have left the pool, for whatever reason, or have passed it by in a block. */
  record Unpooled(List<Transaction> transactions) implements Event {}

  /** What concerns the copies of clients' transactions (N15). */
  sealed interface OfCopies extends Event {}

  /**
   * The first of these events.
   *
   * @param named the keepers in the settings
   * @param listed the keepers that may hold what the node had accepted before this start (R5.4)
   * @param toAsk those of them that must give it back (R5.5)
   * @param maxRecallBytes more than the node can ever have had one keeper hold
   */
  record CopiesBegun(
      CopyName name,
      List<Address> named,
      List<ListedKeeper> listed,
      List<ListedKeeper> toAsk,
      long maxRecallBytes)
      implements OfCopies {}

  /**
   * It follows {@link CopiesBegun}, and begins the inquiries (R5.7).
   *
   * @param keepers those in the node's lists that it does not await. Each has an identity
   */
  record KeepersKnown(List<ListedKeeper> keepers, long maxRecallBytes) implements OfCopies {}

  /** Every own transaction from before this start, saved or recalled, has been reported. */
  record CopiesRestored() implements OfCopies {}

  /**
   * In this order: own transactions have closed, others have become the node's own, clients no
   * longer wait for some, and have begun to wait for some (R5.3).
   */
  record CopiesNeeded(
      List<Hash> closed, List<Transaction> owned, List<Hash> ended, List<Submission> begun)
      implements OfCopies {
    public record Submission(Hash transaction, String address) {}
  }

  /** The first answer to {@link Effect.KeepCopies}. */
  record CopiesJudged(PeerId peer, List<Transaction> refused) implements OfCopies {}

  /** The second answer to {@link Effect.KeepCopies}: these would survive a power cut. */
  record CopiesSaved(PeerId peer, List<Transaction> transactions) implements OfCopies {}

  /** Answers {@link Effect.MakePage}. */
  record PageMade(PeerId peer, KeptPage page) implements OfCopies {}

  /** A client is about to be given this nonce (R5.8). It is not wanted again until it is asked. */
  record NonceWanted(GetKeptOf question) implements OfCopies {}

  /** Answers {@link Effect.FindKeptOf}. */
  record KeptOfFound(PeerId peer, KeptOf answer) implements OfCopies {}

  /** What matters only to a node behind a signer. */
  sealed interface OfPair extends Event {}

  /** These have come from the signer, on a connection whose number is never used again (G1). */
  record FromSigner(long connection, List<SignerMessage> messages) implements OfPair {}

  /** The connection to the signer has ended. */
  record SignerLost() implements OfPair {}

  /**
   * A first run has rejected this block. That is no verdict yet, but it is enough to refuse a wish:
   * the second run is slow, and a slow node is passed over (G10).
   */
  record Suspected(Hash block, String rule) implements OfPair {}

  /** Answers {@link Effect.TryDraft}, with consent, a refusal, or a wait if the parent is gone. */
  record DraftTried(Hash draft, Reply reply) implements OfPair {}

  /** Answers {@link Effect.CheckShown}, with the votes before the first that was forged. */
  record ShownChecked(List<Vote> votes) implements OfPair {}

  /** Likewise answers {@link Effect.CheckBackers}. */
  record BackersChecked(List<Heartbeat> heartbeats) implements OfPair {}

  /** Answers {@link Effect.ListPool}: each transaction, in a block's order, with its sender. */
  record PoolListed(Hash head, SequencedMap<Transaction, Key> offered) implements OfPair {}

  /**
   * Answers {@link Effect.FindBacklog}, for the blocks above a number.
   *
   * @param isLacking whether the node lacks the header of that number
   */
  record BacklogFound(long id, List<Challenge> candidates, long above, boolean isLacking)
      implements OfPair {}

  /** Answers {@link Effect.ComputeRoots}, for its first bodies. */
  record RootsComputed(Effect.ComputeRoots asked, List<Hash> roots) implements OfPair {}
}
