package kestrel.pair.partner;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.validator.KeyHolder;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** When this node builds a draft, and when it leaves that to its partner (G6). */
final class Drafting {
  /** A draft is short if what it leaves out is over this share of what it holds. */
  static final int SHORT_DIVISOR = 16;

  /** For one turn, while its drafts are refused. */
  private static final int MAX_DRAFTS = 6;

  /** A slot and a parent for which B7 has let one of the keys author. */
  private static final class Turn {
    final long slot;
    final Hash parent;
    final long sinceMillis;
    int builds;
    boolean mayBuild = true;

    /** This node's last draft, unless that was refused. */
    @Nullable Block open;

    Turn(Effect.Build allowed, long sinceMillis) {
      this.slot = allowed.slot();
      this.parent = allowed.parent().hash();
      this.sinceMillis = sinceMillis;
    }

    boolean isFor(Header header) {
      return header.slot() == slot && header.parentHash().equals(parent);
    }
  }

  /** The partner's last draft. */
  private record Offer(Block draft, long cameMillis, boolean isShort) {}

  private final KeyHolder.Parts parts;
  private final ChainParams params;
  private final SignerSession session;
  private final Screen screen;

  /** When each ready transaction of the pool became so. */
  private final Map<Hash, Long> readySinceMillis = new HashMap<>();

  /** By root, and apart, so that the partner's cannot push out this node's. */
  private final Map<Hash, Body> ownBodies = new BoundedMap<>(4);

  private final Map<Hash, Body> partnerBodies = new BoundedMap<>(4);
  private @Nullable Turn turn;
  private @Nullable Offer offer;
  private @Nullable Header unconceded;
  private long refusedSlot = -1;

  Drafting(KeyHolder.Parts parts, SignerSession session, Screen screen) {
    this.parts = parts;
    this.params = parts.genesis().params();
    this.session = session;
    this.screen = screen;
  }

  // This node's drafts.

  Effect.@Nullable Build plan(Effect.Build allowed) {
    if (turn == null
        || turn.slot != allowed.slot()
        || !turn.parent.equals(allowed.parent().hash())) {
      turn = new Turn(allowed, nowMillis());
    }
    if (!session.isOpen() || !turn.mayBuild || !isWanted(turn) || !screen.isReady()) {
      return null;
    }
    turn.mayBuild = false;
    turn.builds++;
    return screen.restrict(allowed);
  }

  private boolean isWanted(Turn now) {
    Offer rival = offerFor(now);
    boolean isLate = rival == null && nowMillis() >= lateMillis(now);
    boolean isRefused = refusedSlot == now.slot && session.pair().isInDispute();
    boolean isShort = rival != null && rival.isShort;
    return session.pair().drafts() || now.builds > 0 || isLate || isRefused || isShort;
  }

  void built(Event.Built block) {
    ownBodies.put(block.header().bodyRoot(), block.body());
  }

  /** One that was built only because the partner's seemed short goes out only if it is fuller. */
  void wish(Key key, UnsealedHeader header) {
    Block draft =
        new Block(Wish.ToSeal.draftOf(header), requireNonNull(ownBodies.get(header.bodyRoot())));
    if (turn != null && turn.isFor(draft.header())) {
      if (offerFor(turn) instanceof Offer rival && rival.isShort && !isFuller(draft, rival.draft)) {
        return;
      }
      turn.open = draft;
    }
    unconceded = draft.header();
    if (parts.keys().isPastLease(key, header.slot())) {
      session.showBackers(parts.heartbeats().all());
    }
    session.send(new Wish.ToSeal(key, draft));
  }

  /** So that the signer can tell a draft that has lost from one that the partner misjudges. */
  void concedeIfBeaten() {
    if (unconceded != null && isBeatenByHead(unconceded)) {
      session.send(new Answer(unconceded.hash(), Reply.Wait.BETTER));
      unconceded = null;
    }
  }

  /** B6, for a block whose hash is not known yet. */
  boolean isBeatenByHead(Header draft) {
    Header head = parts.tree().head().header;
    if (head.number() != draft.number()) {
      return head.number() > draft.number();
    }
    return head.slot() != draft.slot() ? head.slot() < draft.slot() : head.rank() <= draft.rank();
  }

  /** Gives the draft, if it is this node's. */
  @Nullable Block noteRefused(Hash id) {
    if (turn == null || !(turn.open instanceof Block draft) || !draft.hash().equals(id)) {
      return null;
    }
    turn.open = null;
    turn.mayBuild = turn.builds < MAX_DRAFTS;
    return draft;
  }

  /** The signer may never have had the last one. */
  void draftAgain() {
    if (turn != null) {
      turn.open = null;
      turn.mayBuild = true;
    }
  }

  /** A root names a body only together with an inherent (E6), and a partner may lie about that. */
  @Nullable Body bodyOf(Header sealed) {
    Body body = ownBodies.getOrDefault(sealed.bodyRoot(), partnerBodies.get(sealed.bodyRoot()));
    return body != null && new Block(sealed, body).bodyMatches() ? body : null;
  }

  // The partner's.

  void receive(Wish.ToSeal wish) {
    Block draft = wish.draft();
    if (draft.bodyMatches()) {
      partnerBodies.put(draft.header().bodyRoot(), draft.body());
    }
    offer = new Offer(draft, nowMillis(), !session.pair().isInDispute() && isShort(draft));
  }

  void noteRefusing(Wish.ToSeal wish) {
    refusedSlot = wish.slot();
    offer = null;
  }

  void forgetPartner() {
    offer = null;
  }

  /** The lines of G3.3 that weigh the partner's draft against this node's own. */
  Reply.@Nullable Wait objectionTo(Wish.ToSeal wish) {
    if (parts.author().isBuilding()) {
      return Reply.Wait.WORK;
    }
    Turn same = turn != null && turn.isFor(wish.draft().header()) ? turn : null;
    boolean hasBuilt = same != null && same.builds > 0;
    if (offer != null && offer.isShort && !hasBuilt && nowMillis() < patienceMillis(offer)) {
      return Reply.Wait.TIME;
    }
    boolean hasFuller = same != null && same.open != null && isFuller(same.open, wish.draft());
    return hasFuller ? Reply.Wait.BETTER : null;
  }

  /** Fuel is not looked at, so a block that is full of it costs a build that is not sent. */
  private boolean isShort(Block draft) {
    Header header = draft.header();
    LiveBlock head = parts.tree().head();
    if (!header.parentHash().equals(head.header.hash())) {
      return false;
    }
    long oldMillis = nowMillis() - 2 * params.gossipMillis();
    if (!Set.copyOf(header.echo())
        .containsAll(parts.heartbeats().challengesAfter(head.header, oldMillis))) {
      return true;
    }
    Set<Hash> included = new HashSet<>();
    draft.body().transactions().forEach(transaction -> included.add(transaction.hash()));
    long leftOut =
        readySinceMillis.entrySet().stream()
            .filter(ready -> ready.getValue() <= oldMillis)
            .filter(ready -> !included.contains(ready.getKey()) && !screen.isBarred(ready.getKey()))
            .count();
    int room = parts.author().transactionsAfter(head) - draft.body().size();
    return Math.min(leftOut, room) * SHORT_DIVISOR > draft.body().size();
  }

  void pooled(List<RankedTransaction> transactions) {
    for (RankedTransaction ranked : transactions) {
      if (ranked.isReady()) {
        readySinceMillis.putIfAbsent(ranked.transaction().hash(), nowMillis());
      } else {
        readySinceMillis.remove(ranked.transaction().hash());
      }
    }
  }

  void unpooled(List<Transaction> transactions) {
    transactions.forEach(transaction -> readySinceMillis.remove(transaction.hash()));
  }

  long wakeMillis() {
    long late = turn == null ? Long.MAX_VALUE : lateMillis(turn);
    return late > nowMillis() ? late : Long.MAX_VALUE;
  }

  private @Nullable Offer offerFor(Turn now) {
    return offer != null && now.isFor(offer.draft.header()) ? offer : null;
  }

  /** A slot may be over within T, and a drafter that hangs would then never be replaced. */
  private long lateMillis(Turn now) {
    return now.sinceMillis + Math.min(params.gossipMillis(), params.slotMillis() / 3);
  }

  private long patienceMillis(Offer rival) {
    return rival.cameMillis + params.gossipMillis();
  }

  private static boolean isFuller(Block one, Block other) {
    return sizeOf(one) > sizeOf(other);
  }

  private static int sizeOf(Block draft) {
    return draft.body().size() + draft.header().echo().size();
  }

  private long nowMillis() {
    return parts.clock().timerMillis();
  }
}
