package kestrel.pair.partner;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.validator.ClaimSource;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.SharedValidator;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.ClaimMessage.Counted;
import kestrel.protocol.pair.ClaimMessage.Draw;
import kestrel.protocol.pair.ClaimMessage.Drawn;
import kestrel.protocol.pair.ClaimMessage.Read;
import kestrel.protocol.pair.ClaimMessage.Terms;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the signer whatever takes a claim secret, so that the node can follow S13 to S15 as if it
 * held the keys (G13). Most blocks echo nothing that could be a claim, and cost no question.
 */
final class RemoteClaims {
  /** More than the members' heartbeats that can be held at once. */
  private static final int VALUES_KEPT = 8192;

  private enum State {
    DISCONNECTED,
    AWAITING_TERMS,
    STARTED
  }

  private record Move(List<Header> blocks, Position mark) {}

  private final KeyHolder.Parts parts;
  private final SignerSession session;
  private final Map<Key, SharedValidator> keys;

  /** The blocks that the signer has been asked about, by the id of the Read. */
  private final Map<Long, Header> asked = new LinkedHashMap<>();

  private final Map<Header, List<Counted.OfKey>> answers = new HashMap<>();

  /** Those whose whole chain has been read. An entry goes when the tree lets its block go. */
  private final Set<LiveBlock> read = Collections.newSetFromMap(new WeakHashMap<>());

  /** F's moves that are not read yet. */
  private final Deque<Move> moves = new ArrayDeque<>();

  private final Set<Challenge> triedAsWithdrawals = BoundedMap.newSet(VALUES_KEPT);

  /** For each key, the Draw that is unanswered, or else the answer to the last. */
  private final Map<Key, ClaimMessage> draws = new TreeMap<>();

  private final ClaimBacklog backlog;
  private State state = State.DISCONNECTED;
  private ClaimMessage.Start start = new ClaimMessage.Start(Challenge.NONE);
  private long nextId;

  RemoteClaims(KeyHolder.Parts parts, SignerSession session, Map<Key, SharedValidator> keys) {
    this.parts = parts;
    this.session = session;
    this.keys = keys;
    this.backlog = new ClaimBacklog(parts, keys.values(), this::ask);
  }

  ClaimSource sourceFor(Key key) {
    return new Source(key);
  }

  /** The node has a new connection, or its signer a new run. */
  void start(Challenge run) {
    startAnew(State.AWAITING_TERMS);
    start = new ClaimMessage.Start(run);
    session.send(start);
  }

  /** The signer has come to trust a log for which the node has not read the chain. */
  void readBacklogAgain() {
    if (state == State.STARTED) {
      backlog.begin();
    }
  }

  /** G14: the signer's answers so far left out the claims of a key that has come. */
  void noteKeysChanged(boolean hasAnyCome) {
    draws.keySet().retainAll(keys.keySet());
    if (hasAnyCome) {
      answers.clear();
      read.clear();
      keys.values().forEach(SharedValidator::readAgain);
    }
  }

  void sendWhatIsDue() {
    backlog.sendWhatIsDue();
  }

  /** Once a slot, like a wish, so that no lost question silences a key for good. */
  void askAgain() {
    if (state == State.AWAITING_TERMS) {
      session.send(start);
    }
    asked.forEach((id, block) -> session.send(new Read(id, candidatesOf(block))));
    if (backlog.unanswered() instanceof Read page) {
      session.send(page);
    }
    draws.values().stream().filter(Draw.class::isInstance).forEach(session::send);
  }

  void noteSignerLost() {
    startAnew(State.DISCONNECTED);
  }

  private void startAnew(State next) {
    state = next;
    asked.clear();
    answers.clear();
    read.clear();
    moves.clear();
    backlog.stop();
    triedAsWithdrawals.clear();
    draws.clear();
    keys.values().forEach(key -> key.start(parts.clock().timerMillis()));
  }

  void receive(ClaimMessage message) {
    switch (message) {
      case Terms terms -> adopt(terms);
      case Drawn drawn when draws.get(drawn.key()) instanceof Draw -> draws.put(drawn.key(), drawn);
      case Counted(long id, List<Counted.OfKey> claims)
          when asked.remove(id) instanceof Header block -> {
        answers.put(block, claims);
        if (!claims.isEmpty()) {
          keys.values().forEach(SharedValidator::readAgain);
        }
      }
      case Counted answer
          when backlog.unanswered() instanceof Read page && page.id() == answer.id() -> {
        keys.forEach((key, shared) -> {
          if (shared.noteBacklog(claimsOf(key, answer.claims()), parts.clock().timerMillis())) {
            tellOvertaken(key, shared);
          }
        });
        backlog.finishPage();
      }
      default -> {}
    }
    settleMoves();
  }

  private void adopt(Terms terms) {
    boolean isFirst = state != State.STARTED;
    state = State.STARTED;
    parts.tree().setRun(terms.run());
    for (Terms.OfKey told : terms.keys()) {
      if (keys.get(told.key()) instanceof SharedValidator key) {
        key.adopt(terms.run(), told.term(), told.covered());
      }
    }
    if (isFirst) {
      backlog.begin();
    }
  }

  void found(Event.BacklogFound page) {
    backlog.found(page);
    settleMoves();
  }

  private boolean isReady() {
    return state == State.STARTED && !backlog.holdsUpTheNode();
  }

  // Reading the chain.

  /** Its blocks are asked about at once, so before any Progress that tells of them. */
  void noteFinalized(List<Header> blocks, Position mark) {
    if (state == State.AWAITING_TERMS || state == State.STARTED) {
      blocks.forEach(this::isAnswered);
      moves.add(new Move(blocks, mark));
      settleMoves();
    }
  }

  private void settleMoves() {
    while (isReady()
        && moves.peek() instanceof Move move
        && move.blocks.stream().allMatch(this::isAnswered)) {
      moves.remove();
      keys.forEach((key, shared) -> {
        if (shared.noteFinalized(move.blocks, move.mark, parts.clock().timerMillis())) {
          tellOvertaken(key, shared);
        }
      });
      answers.keySet().removeIf(block -> block.number() <= move.blocks.getLast().number());
    }
  }

  private void tellOvertaken(Key key, SharedValidator shared) {
    if (shared.overtaker() instanceof Claim claim) {
      session.send(new ClaimMessage.Overtaken(key, claim));
    }
  }

  /** Whether a block that the rules go by is unread. The signer is asked for what is lacking. */
  boolean isReading() {
    if (!isReady()) {
      return true;
    }
    LiveBlock ghost = parts.votes().view(parts.votes().position().round()).ghost();
    return !(moves.isEmpty()
        && isRead(parts.tree().head())
        && isRead(estimate())
        && (ghost == null || isRead(ghost)));
  }

  /** Why the node cannot yet consent to a wish of these keys on this block, or null if it can. */
  Reply.@Nullable Wait objectionTo(List<Key> named, LiveBlock block) {
    if (named.isEmpty()) {
      return null;
    }
    if (isReading() || !isRead(block)) {
      return Reply.Wait.WORK;
    }
    boolean isFenced =
        named.stream()
            .anyMatch(key -> keys.get(key) instanceof SharedValidator its && its.isFenced(block));
    return isFenced ? Reply.Wait.BETTER : null;
  }

  LiveBlock estimate() {
    return parts.votes().view(parts.votes().position().round() - 1).estimate();
  }

  private boolean isRead(LiveBlock tip) {
    boolean isWhole = true;
    for (LiveBlock at = tip; !at.isFinalized() && !read.contains(at); at = at.parent()) {
      isWhole &= isAnswered(at.header);
    }
    if (isWhole) {
      read.add(tip);
    }
    return isWhole;
  }

  /** If it is not, the signer has been asked. */
  private boolean isAnswered(Header block) {
    if (answers.containsKey(block)) {
      return true;
    }
    List<Challenge> candidates = candidatesOf(block);
    if (!candidates.isEmpty() && !asked.containsValue(block)) {
      asked.put(ask(candidates).id(), block);
    }
    return candidates.isEmpty();
  }

  private List<Challenge> candidatesOf(Header block) {
    return Claim.candidatesIn(block, parts.genesis().params());
  }

  private Read ask(List<Challenge> values) {
    Read question = new Read(nextId++ & 0xffff_ffffL, values);
    session.send(question);
    return question;
  }

  private static List<Claim> claimsOf(Key key, List<Counted.OfKey> counted) {
    return counted.stream()
        .filter(each -> each.key().equals(key))
        .map(Counted.OfKey::claim)
        .toList();
  }

  private final class Source implements ClaimSource {
    private final Key key;

    Source(Key key) {
      this.key = key;
    }

    @Override
    public List<Claim> countedBy(Header header) {
      return claimsOf(key, answers.getOrDefault(header, List.of()));
    }

    @Override
    public @Nullable Claim claim(long base, long run) {
      return draw(base, false) instanceof Challenge value ? Claim.of(value) : null;
    }

    @Override
    public @Nullable Challenge withdrawalOf(Claim claim) {
      return draw(claim.base(), true);
    }

    /** The signer logs what is taken back, and Terms then shows it. */
    @Override
    public @Nullable Claim withdrawnBy(Challenge value) {
      if (triedAsWithdrawals.add(value)) {
        ask(List.of(value));
      }
      return null;
    }

    /** One at a time, since the head of a node that catches up moves faster than the answers. */
    private @Nullable Challenge draw(long base, boolean withdraw) {
      ClaimMessage last = draws.get(key);
      if (last instanceof Drawn drawn
          && drawn.withdraw() == withdraw
          && Claim.of(drawn.value()).base() == base) {
        return drawn.value();
      }
      if (!(last instanceof Draw)) {
        Draw draw = new Draw(key, base, withdraw);
        draws.put(key, draw);
        session.send(draw);
      }
      return null;
    }
  }
}
