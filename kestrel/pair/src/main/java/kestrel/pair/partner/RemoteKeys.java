package kestrel.pair.partner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.grandpa.VotePool;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.SharedValidator;
import kestrel.engine.validator.Voter;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.Heard;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.ShowBlock;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.pair.SignerMessage.Trial;
import kestrel.protocol.pair.SignerMessage.Tried;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Hello;
import org.jspecify.annotations.Nullable;

/**
 * Keys that a signer holds. Orders to sign become wishes, and nothing waits for the answer (G2).
 */
public final class RemoteKeys implements KeyHolder {
  /** The ids from here up are left to the driver, which asks for secrets and presence (G9). */
  public static final long FIRST_DRIVER_ID = 1L << 31;

  /** Room for every key's peer proof and several of its heartbeats. */
  private static final int MAX_UNANSWERED = 8192;

  private final Parts parts;
  private final BlockTree tree;
  private final VotePool votes;
  private final Key identity;
  private final SignerSession session;
  private final Asks asks;
  private final Screen screen;
  private final Drafting drafting;
  private final PartnerWishes answers;
  private final RemoteClaims claims;
  private final Map<Key, SharedValidator> keys = new TreeMap<>();
  private final Map<Long, Consumer<Signature>> unanswered = new BoundedMap<>(MAX_UNANSWERED);

  /** The heartbeats that the signer has been asked about, and those that it did not sign (G8.1). */
  private final Set<Beat> heard = BoundedMap.newSet(MAX_UNANSWERED);

  private final Set<Beat> strangers = BoundedMap.newSet(MAX_UNANSWERED);
  private Arrivals arrivals = Arrivals.NONE;
  private List<Key> provedKeys = List.of();
  private Challenge run = Challenge.NONE;
  private long nextId;
  private long wishSlot;
  private Position notedPosition = Position.ZERO;
  private Hash wishedHead = Hash.ZERO;

  /** Makes the holder for the engine of the node that peers know by this identity (N1). */
  public static Function<Parts, KeyHolder> forNode(Key identity) {
    return parts -> new RemoteKeys(parts, identity);
  }

  private RemoteKeys(Parts parts, Key identity) {
    this.parts = parts;
    this.tree = parts.tree();
    this.votes = parts.votes();
    this.identity = identity;
    this.session = new SignerSession(parts);
    this.asks = new Asks(parts, session);
    this.screen = new Screen(parts, session);
    this.drafting = new Drafting(parts, session, screen);
    this.claims = new RemoteClaims(parts, session, keys);
    this.answers = new PartnerWishes(parts, session, asks, drafting, claims);
  }

  // Events.

  @Override
  public Arrivals take(Event event) {
    switch (event) {
      case Event.OfPair ofPair -> {
        arrivals = Arrivals.collecting();
        takeOwn(ofPair);
        return arrivals;
      }
      case Event.Built block -> drafting.built(block);
      case Event.Pooled pooled -> drafting.pooled(pooled.transactions());
      case Event.Unpooled unpooled -> drafting.unpooled(unpooled.transactions());
      default -> {}
    }
    return Arrivals.NONE;
  }

  private void takeOwn(Event.OfPair event) {
    switch (event) {
      case Event.FromSigner(long connection, List<SignerMessage> messages) ->
          messages.forEach(message -> receive(message, connection));
      case Event.SignerLost _ -> {
        session.close();
        answers.forgetAll();
        drafting.forgetPartner();
        claims.noteSignerLost();
        unanswered.clear();
      }
      case Event.Suspected(Hash block, String rule) -> answers.noteFault(block, rule);
      case Event.DraftTried result -> answers.tried(result);
      case Event.ShownChecked(List<Vote> good) -> {
        asks.checked();
        arrivals.votes().addAll(good);
      }
      case Event.BackersChecked(List<Heartbeat> good) -> {
        asks.backersChecked();
        arrivals.heartbeats().addAll(good);
      }
      case Event.BacklogFound page -> claims.found(page);
      case Event.PoolListed pool -> screen.listed(pool);
      case Event.RootsComputed roots -> screen.computed(roots);
    }
  }

  private void receive(SignerMessage message, long connection) {
    switch (message) {
      case Keys told -> adopt(told, connection);
      case Pair pair -> adopt(pair);
      case Wish wish -> {
        answers.receive(wish);
        if (wish instanceof Wish.ToSeal draft) {
          drafting.receive(draft);
        }
      }
      case Answer(Hash id, Reply.Refusal refusal) -> refused(id, refusal);
      case Voted(Vote vote) -> {
        arrivals.cast().add(vote);
        if (keys.get(vote.voter()) instanceof SharedValidator key) {
          key.noteReached(vote.ballot());
        }
      }
      case Sealed(Header header) -> sealed(header);
      case Signed(long id, Signature signature) -> {
        if (unanswered.remove(id) instanceof Consumer<Signature> waiter && signature != null) {
          waiter.accept(signature);
        }
      }
      case Heard(Beat beat) -> disowned(beat);
      case ClaimMessage.Backers(List<Heartbeat> shown) -> asks.checkBackers(shown);
      case ClaimMessage ofClaims -> claims.receive(ofClaims);
      case Ask ask -> asks.answer(ask);
      case ShowBlock(Block block) -> shown(block);
      case ShowVotes(List<Vote> shown) -> asks.check(shown);
      case Trial trial -> screen.answer(trial);
      case Tried answer -> screen.tried(answer);
      default -> {}
    }
  }

  /** G1 and G8. */
  private void adopt(Keys told, long connection) {
    boolean isNewRun = !told.run().equals(run);
    run = told.run();
    if (isNewRun) {
      parts.progress().renewChallenge(run);
    }
    List<Key> held = told.keys().stream().map(Keys.Trust::key).toList();
    boolean hasAnyGone = keys.keySet().retainAll(Set.copyOf(held));
    Set<Key> come = held.stream().filter(key -> !keys.containsKey(key)).collect(toSet());
    come.forEach(this::take);
    boolean isAnyUnchecked = false;
    for (Keys.Trust each : told.keys()) {
      isAnyUnchecked |= requireNonNull(keys.get(each.key())).adopt(each.trusted(), isNewRun);
    }
    parts.keys().replace(keys.values());
    notedPosition = Position.ZERO;
    boolean isNewConnection = session.open(connection);
    if (isNewConnection) {
      keys.values().forEach(SharedValidator::noteNewConnection);
      drafting.draftAgain();
      heard.clear();
    }
    if (isNewConnection || hasAnyGone || !come.isEmpty()) {
      showWhatIsHeldOf(isNewConnection ? keys.keySet() : come);
      askForProofs(held);
      claims.noteKeysChanged(!come.isEmpty());
    }
    if (isNewConnection || isNewRun) {
      claims.start(run);
      session.showBackers(List.of()); // A signer of 0.2.0 passes on none until then.
    } else if (isAnyUnchecked) {
      claims.readBacklogAgain();
    }
    if (isNewConnection) {
      session.send(ClaimMessage.Start.OFFER);
    }
    wishAgain();
  }

  private void take(Key key) {
    SharedValidator shared =
        new SharedValidator(
            key, parts.genesis().params(), strangers::contains, claims.sourceFor(key));
    shared.come(parts.clock().timerMillis());
    keys.put(key, shared);
  }

  /** G8.1. */
  private void showWhatIsHeldOf(Set<Key> these) {
    Stream.concat(parts.heartbeats().all().stream(), parts.heartbeats().calls().stream())
        .filter(heartbeat -> these.contains(heartbeat.member()))
        .forEach(this::noteHeld);
    votes.save(Long.MAX_VALUE).votes().stream()
        .filter(vote -> these.contains(vote.voter()))
        .forEach(vote -> noteHeld(vote, false));
  }

  private void adopt(Pair pair) {
    screen.noteChange(session.pair(), pair);
    session.setPair(pair);
    if (tree.ban(Set.copyOf(pair.bans()))) {
      wishAgain();
    }
  }

  private void askForProofs(List<Key> wanted) {
    List<Hello.Proof> proofs = new ArrayList<>();
    for (Key key : wanted.equals(provedKeys) ? List.<Key>of() : wanted) {
      ask(
          key,
          Hello.Proof.message(parts.genesis().hash(), identity),
          signature -> {
            proofs.add(new Hello.Proof(key, signature));
            if (proofs.size() == wanted.size()) {
              provedKeys = wanted;
              arrivals.proofs().addAll(proofs);
            }
          });
    }
  }

  /** What this node accepts and its partner refuses is evidence of a bug in one of them. */
  private void refused(Hash id, Reply.Refusal refusal) {
    Block draft = drafting.noteRefused(id);
    if (draft != null && refusal.block().equals(id)) {
      screen.noteRefused(draft.body());
      parts.outbox().ask(new Effect.Dispute(draft.header(), draft.body()));
    } else if (tree.find(refusal.block()) instanceof LiveBlock block && !block.isFinalized()) {
      parts.outbox().ask(new Effect.Dispute(block.header, null));
    }
  }

  private void sealed(Header header) {
    LiveBlock parent = tree.find(header.parentHash());
    if (parent == null
        || header.slot() > parts.clock().slot() + parts.genesis().params().slotsIn(1)
        || !AuthorSchedule.passes(parts.genesis(), parent.nextAuthors, parent.header, header)) {
      return;
    }
    Key author =
        AuthorSchedule.authorOf(parts.genesis(), parent.nextAuthors, parent.header, header);
    if (keys.get(author) instanceof SharedValidator key) {
      key.noteSealed(header.slot(), tree.finalized().header.slot());
    }
    if (drafting.bodyOf(header) instanceof Body body) {
      screen.noteSealed(body);
      arrivals.blocks().add(new Block(header, body));
    }
  }

  /** A body is kept only under a header that passes, and is asked for again once that is known. */
  private void shown(Block block) {
    asks.noteShown();
    if (block.header().number() <= tree.finalized().number()) {
      answers.noteOld(block.hash());
      return;
    }
    if (asks.faultOf(block) instanceof String rule) {
      answers.noteFault(block.hash(), rule);
      return;
    }
    parts.placement().needed().add(block.header().id());
    if (tree.find(block.header().parentHash()) == null) {
      arrivals.headers().add(block.header());
    } else {
      arrivals.blocks().add(block);
    }
  }

  // The rules.

  /** The rules that sign read the logs, and wish once a slot. */
  @Override
  public void beforeRules() {
    if (wishSlot != parts.clock().slot()) {
      wishSlot = parts.clock().slot();
      claims.askAgain();
      wishAgain();
    }
    claims.sendWhatIsDue();
    if (!notedPosition.equals(votes.position())) {
      notedPosition = votes.position();
      votes.save(notedPosition.round()).votes().forEach(this::noteSigned);
    }
  }

  @Override
  public boolean servesOneNode() {
    return false;
  }

  @Override
  public boolean isReading() {
    return claims.isReading();
  }

  @Override
  public void noteFinalized(List<Header> blocks, Position mark) {
    claims.noteFinalized(blocks, mark);
  }

  /** The partner is answered from a settled view. */
  @Override
  public void afterRules(Voter voter, boolean hasDiverged) {
    if (hasDiverged) {
      session.diverge();
    } else {
      answers.giveWhatIsDue(voter);
      wishForHead();
      drafting.concedeIfBeaten();
      asks.sendWhatIsDue();
      screen.advance();
    }
    session.tellProgress();
  }

  /**
   * G2: only a wish shows that the partner is hung, or makes it ask for what it lacks. So the head
   * is put to it with no key, also when the keys have no vote to cast, or none so high.
   */
  private void wishForHead() {
    Header head = tree.head().header;
    if (!head.hash().equals(wishedHead) && parts.progress().isCaughtUp()) {
      wishedHead = head.hash();
      Ballot ballot = new Ballot(votes.position(), VoteKind.PROPOSAL, head.id());
      session.send(new Wish.ToVote(ballot, List.of()));
    }
  }

  @Override
  public Effect.@Nullable Build plan(Effect.Build allowed) {
    return drafting.plan(allowed);
  }

  /** Saving the rounds may have taken long, so a key may have fallen silent, or a ban have come. */
  @Override
  public boolean sign(List<SigningRequest> orders) {
    Map<Ballot, List<Key>> wishes = new LinkedHashMap<>();
    for (SigningRequest order : orders) {
      switch (order) {
        case SigningRequest.Cast(Key key, Ballot ballot)
            when isVoting(key) && isUnbanned(ballot.target().hash()) ->
            wishes.computeIfAbsent(ballot, _ -> new ArrayList<>()).add(key);
        case SigningRequest.Seal(Key key, UnsealedHeader header, _)
            when isUnbanned(header.parentHash()) ->
            drafting.wish(key, header);
        case SigningRequest.Trust(Key key, _, _) when isVoting(key) ->
            session.send(new Rejoined(run, key));
        case SigningRequest.BeginTerm(Key key, Claim claim) when isVoting(key) ->
            session.send(new ClaimMessage.Admitted(key, claim));
        case SigningRequest.SignBeat(Key key, Beat beat) ->
            ask(
                key,
                beat.message(parts.genesis().hash()),
                signature -> arrivals.heartbeats().add(new Heartbeat(beat, key, signature)));
        case SigningRequest.SignWord(Key key, long slot, boolean isAble) ->
            ask(
                key,
                Word.message(parts.genesis().hash(), slot, isAble),
                signature -> arrivals.words().add(new Word(slot, isAble, key, signature)));
        default -> {}
      }
    }
    wishes.forEach((ballot, voters) -> session.send(new Wish.ToVote(ballot, voters)));
    return false;
  }

  /** G8: a vote that came from elsewhere may be one that the signer has forgotten. */
  @Override
  public void noteHeld(Vote vote, boolean isOwn) {
    noteSigned(vote);
    if (!isOwn && keys.containsKey(vote.voter())) {
      session.send(new Voted(vote));
    }
  }

  /** G8.1: only the signer can tell a twin's heartbeat from the partner's. */
  @Override
  public void noteHeld(Heartbeat heartbeat) {
    if (parts.keys().isFromElsewhere(heartbeat) && heard.add(heartbeat.beat())) {
      session.send(new Heard(heartbeat.beat()));
    }
    parts.keys().noteHeld(heartbeat.member(), heartbeat.beat());
  }

  private void disowned(Beat beat) {
    strangers.add(beat);
    keys.keySet().stream()
        .filter(key -> parts.heartbeats().of(key).contains(beat))
        .forEach(key -> parts.keys().noteHeld(key, beat));
  }

  @Override
  public long wakeMillis() {
    return Math.min(
        Math.min(session.wakeMillis(), asks.wakeMillis()),
        Math.min(screen.wakeMillis(), drafting.wakeMillis()));
  }

  /** A vote past this node's position bars nothing, so it is noted once the node is there. */
  private void noteSigned(Vote vote) {
    if (keys.get(vote.voter()) instanceof SharedValidator key
        && vote.ballot().position().equals(votes.position())) {
      key.noteSigned(vote.ballot());
    }
  }

  /** Rejoined goes by way of an order, so that the rounds are saved first (G8). */
  private void wishAgain() {
    keys.forEach((key, shared) -> {
      shared.wishAgain();
      if (shared.awaitsTrust()) {
        parts.writes().queue(new SigningRequest.Trust(key, Position.ZERO, 0));
      }
    });
  }

  private boolean isVoting(Key key) {
    return keys.get(key) instanceof SharedValidator shared && shared.isVoting();
  }

  private boolean isUnbanned(Hash hash) {
    return tree.find(hash) instanceof LiveBlock block && block.isEligible();
  }

  private void ask(Key key, byte[] message, Consumer<Signature> waiter) {
    long id = nextId++ % FIRST_DRIVER_ID;
    unanswered.put(id, waiter);
    session.send(new Sign(id, key, message));
  }
}
