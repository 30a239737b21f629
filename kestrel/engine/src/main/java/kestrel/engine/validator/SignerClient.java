package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.AuthorTurns;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Wish;
import kestrel.protocol.pair.SignerMessage.WishSeal;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Hello;
import org.jspecify.annotations.Nullable;

/**
 * The side of G2 to G6 of a node whose keys a signer holds. The rules of F9 fire as on any node,
 * but their orders become wishes, and nothing waits for the answer.
 */
public final class SignerClient {
  /** Room for every key's peer proof and several of its heartbeats. */
  private static final int MAX_UNANSWERED = 8192;

  /** The ids from here up are left to the driver, which asks for secrets and presence. */
  public static final long FIRST_DRIVER_ID = 1L << 31;

  /** What the signer has let out. {@code proofs} is null unless they have changed. */
  public static final class Arrivals {
    public final List<Vote> votes = new ArrayList<>();
    public final List<Block> sealed = new ArrayList<>();
    public final List<Heartbeat> heartbeats = new ArrayList<>();
    public @Nullable List<Hello.Proof> proofs;
  }

  private final Header genesis;
  private final Key identity;
  private final SlotClock clock;
  private final BlockTree tree;
  private final VotePool votes;
  private final ChainProgress progress;
  private final LocalValidators keys;
  private final BlockAuthor author;
  private final SignerSession session;
  private final Consents consents;
  private final Disputes disputes;

  /** By root, and apart, so that the partner's cannot push out this node's. */
  private final Map<Hash, Body> ownBodies = new BoundedMap<>(4);

  private final Map<Hash, Body> partnerBodies = new BoundedMap<>(4);
  private final Map<Long, Consumer<Signature>> unanswered = new BoundedMap<>(MAX_UNANSWERED);
  private Arrivals arrivals = new Arrivals();
  private List<Key> provedKeys = List.of();
  private @Nullable Challenge run;
  private long nextId;
  private long wishSlot;
  private Position notedPosition = Position.ZERO;

  public SignerClient(
      Header genesis,
      Key identity,
      SlotClock clock,
      BlockTree tree,
      AuthorTurns turns,
      VotePool votes,
      ChainProgress progress,
      LocalValidators keys,
      BlockAuthor author,
      Outbox outbox) {
    this.genesis = genesis;
    this.identity = identity;
    this.clock = clock;
    this.tree = tree;
    this.votes = votes;
    this.progress = progress;
    this.keys = keys;
    this.author = author;
    this.session = new SignerSession(tree, votes, progress, outbox);
    this.consents = new Consents(genesis, clock, tree, turns, votes, session, outbox);
    this.disputes = new Disputes(tree, session, outbox);
    author.draftOnly(disputes::restrict);
  }

  // What the signer says.

  public Arrivals receive(Event.FromSigner event) {
    arrivals = new Arrivals();
    for (SignerMessage message : event.messages()) {
      switch (message) {
        case Keys told -> adopt(told, event.connection());
        case Wish wish -> {
          consents.receive(wish);
          if (wish instanceof WishSeal(_, Block draft) && draft.bodyMatches()) {
            partnerBodies.put(draft.header().bodyRoot(), draft.body());
          }
        }
        case SignerMessage.Reject reject -> {
          disputes.receive(reject);
          if (!reject.draft()) {
            wishAgain();
          }
        }
        case SignerMessage.Voted(Vote vote) -> arrivals.votes.add(vote);
        case SignerMessage.Sealed(Header header) -> sealed(header);
        case SignerMessage.Signed(long id, Signature signature) -> {
          if (unanswered.remove(id) instanceof Consumer<Signature> waiter && signature != null) {
            waiter.accept(signature);
          }
        }
        default -> {}
      }
    }
    return arrivals;
  }

  public void lost() {
    session.close();
    consents.forgetAll();
    unanswered.clear();
  }

  /** G1 and G5. */
  private void adopt(Keys told, long connection) {
    boolean isNewRun = !told.run().equals(run);
    run = told.run();
    if (isNewRun) {
      progress.renewChallenge(told.run());
    }
    keys.adopt(told.keys(), isNewRun);
    notedPosition = Position.ZERO;
    wishAgain();
    if (session.open(connection)) {
      disputes.reconnect();
      votes.save(Long.MAX_VALUE).votes().forEach(vote -> noteHeld(vote, false));
      askForProofs(told.keys().stream().map(Keys.Trust::key).toList());
    }
  }

  private void askForProofs(List<Key> wanted) {
    List<Hello.Proof> proofs = new ArrayList<>();
    for (Key key : wanted.equals(provedKeys) ? List.<Key>of() : wanted) {
      ask(
          key,
          Hello.Proof.message(genesis.hash(), identity),
          signature -> {
            proofs.add(new Hello.Proof(key, signature));
            if (proofs.size() == wanted.size()) {
              provedKeys = wanted;
              arrivals.proofs = List.copyOf(proofs);
            }
          });
    }
  }

  private void sealed(Header header) {
    consents.noteSealed(header);
    LiveBlock parent = tree.find(header.parentHash());
    if (parent == null || header.slot() > clock.slot() + 1) {
      return;
    }
    author.noteSealed(header, parent);
    Body body = ownBodies.getOrDefault(header.bodyRoot(), partnerBodies.get(header.bodyRoot()));
    if (body != null) {
      arrivals.sealed.add(new Block(header, body));
    }
  }

  // What consensus does.

  /** G2: comes before the rules that sign, which read the logs and wish once a slot. */
  public void prepareRules() {
    if (wishSlot != clock.slot()) {
      wishSlot = clock.slot();
      keys.forgetWishes();
    }
    if (!notedPosition.equals(votes.position())) {
      notedPosition = votes.position();
      votes.save(notedPosition.round()).votes().forEach(keys::noteSigned);
    }
  }

  /** Comes after the rules, so that consent is given on the node's settled view. */
  public void finishRules(Voter voter, boolean hasDiverged) {
    if (hasDiverged) {
      session.diverge();
    } else {
      consents.giveWhatIsDue(voter);
      disputes.compareWhatIsJudged();
    }
    session.tellProgress();
  }

  /** Takes the place of {@link Effect.Sign}. S3's first step is done, but may have taken long. */
  public void carryOut(List<SigningRequest> orders) {
    Map<Ballot, List<Key>> wishes = new LinkedHashMap<>();
    for (SigningRequest order : orders) {
      switch (order) {
        case SigningRequest.Cast(Key key, Ballot ballot)
            when keys.isVoting(key) && isUnbanned(ballot.target().hash()) ->
            wishes.computeIfAbsent(ballot, _ -> new ArrayList<>()).add(key);
        case SigningRequest.Seal(Key key, UnsealedHeader header, _)
            when isUnbanned(header.parentHash()) ->
            wishSeal(key, header);
        case SigningRequest.Trust(Key key, Position floor, long slotFloor)
            when keys.isVoting(key) && run != null ->
            session.send(new SignerMessage.Rejoined(run, key, floor, slotFloor));
        case SigningRequest.SignBeat(Key key, Beat beat) ->
            ask(
                key,
                beat.message(genesis.hash()),
                signature -> arrivals.heartbeats.add(new Heartbeat(beat, key, signature)));
        default -> {}
      }
    }
    wishes.forEach((ballot, voters) -> session.send(new SignerMessage.WishVote(ballot, voters)));
  }

  /** G5: a vote that came from elsewhere may be one that the signer has forgotten. */
  public void noteHeld(Vote vote, boolean isFromSigner) {
    keys.noteSigned(vote);
    if (!isFromSigner && keys.has(vote.voter())) {
      session.send(new SignerMessage.Voted(vote));
    }
  }

  public void noteFinalized(List<Header> chain) {
    consents.noteFinalized(chain);
  }

  public void built(UnsealedHeader header, Body body) {
    ownBodies.put(header.bodyRoot(), body);
  }

  public void rejected(Header header) {
    disputes.rejected(header);
  }

  /** A ban may have come while the draft was executed. */
  public void tried(Event.DraftTried result) {
    Block draft = consents.takeTried();
    if (result.verdict() == Event.DraftTried.Outcome.REJECTED) {
      disputes.rejectedDraft(draft);
    } else if (result.verdict() == Event.DraftTried.Outcome.VALID
        && isUnbanned(draft.header().parentHash())) {
      session.send(new SignerMessage.Consent(draft.hash()));
    }
  }

  public void printed(Event.Printed prints) {
    if (disputes.printed(prints)) {
      author.forgetDraft();
    }
  }

  private void wishSeal(Key key, UnsealedHeader header) {
    if (ownBodies.get(header.bodyRoot()) instanceof Body body) {
      Block draft = new Block(WishSeal.draftOf(header), body);
      disputes.drafted(draft);
      session.send(new WishSeal(key, draft));
    }
  }

  private void wishAgain() {
    keys.forgetWishes();
    author.forgetDraft();
  }

  private boolean isUnbanned(Hash hash) {
    return tree.find(hash) instanceof LiveBlock block && block.isEligible();
  }

  private void ask(Key key, byte[] message, Consumer<Signature> waiter) {
    long id = nextId++ % FIRST_DRIVER_ID;
    unanswered.put(id, waiter);
    session.send(new SignerMessage.Sign(id, key, message));
  }
}
