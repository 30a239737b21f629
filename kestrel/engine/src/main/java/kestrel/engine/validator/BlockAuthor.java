package kestrel.engine.validator;

import java.util.List;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.AuthorTurns;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import org.jspecify.annotations.Nullable;

/** B7: asks for a block when it is a key's turn, and seals it if it is still wanted when built. */
public final class BlockAuthor {
  /** Every block above F keeps its state and body on disk, however long finality stalls. */
  private static final int MAX_FILLED_ABOVE_FINALIZED = 1024;

  private final Header genesis;
  private final BlockTree tree;
  private final AuthorTurns turns;
  private final LocalValidators keys;
  private final SealRules seals;
  private final HeartbeatPool heartbeats;
  private final Outbox outbox;
  private Effect.@Nullable Build building;
  private @Nullable UnsealedHeader built;
  private int maxTransactions;
  private boolean awaitsLateParents;

  /** The last build that gave no block, which would give none again. */
  private Effect.@Nullable Build failed;

  public BlockAuthor(
      Header genesis,
      BlockTree tree,
      AuthorTurns turns,
      LocalValidators keys,
      SealRules seals,
      HeartbeatPool heartbeats,
      Outbox outbox) {
    this.heartbeats = heartbeats;
    this.genesis = genesis;
    this.tree = tree;
    this.turns = turns;
    this.keys = keys;
    this.seals = seals;
    this.outbox = outbox;
    this.maxTransactions = genesis.params().maxTransactions();
  }

  /** F10 lets a running node act later than B7 says. */
  public void awaitLateParents() {
    awaitsLateParents = true;
  }

  /** N13. Any limit below the chain's says that the network is overloaded. */
  public void limitBlocks(int transactions) {
    maxTransactions = transactions;
  }

  /** F9's Author, in two halves with the build between them. */
  public boolean author(long nowMillis, KeyHolder holder) {
    long slot = genesis.params().slotAt(nowMillis);
    if (building == null) {
      return build(slot, nowMillis, holder);
    }
    if (built == null) {
      return false;
    }
    if (building.slot() == slot
        && tree.find(built.parentHash()) instanceof LiveBlock parent
        && seals.mayAuthor(building.author(), slot, parent)
        && isOpen(slot)) {
      keys.seal(building.author(), built.echoing(heartbeats.challengesAfter(building.parent())));
    }
    building = null;
    built = null;
    return true;
  }

  public void built(UnsealedHeader header) {
    if (building == null
        || !header.parentHash().equals(building.parent().hash())
        || header.slot() != building.slot()
        || header.rank() != building.rank()) {
      throw new IllegalStateException("a block was built that was not asked for: " + header);
    }
    built = header;
  }

  public void buildFailed() {
    failed = building;
    building = null;
  }

  public boolean isBuilding() {
    return building != null;
  }

  /** How many transactions a child of this block may be given. */
  public int transactionsAfter(LiveBlock parent) {
    long aboveFinalized = parent.number() + 1 - tree.finalized().number();
    return aboveFinalized > MAX_FILLED_ABOVE_FINALIZED ? 0 : maxTransactions;
  }

  /** When an author may next begin, in this slot or the next. */
  public long nextWindowMillis(long nowMillis) {
    ChainParams params = genesis.params();
    long slot = params.slotAt(nowMillis);
    long next = params.slotStartMillis(Math.max(slot + 1, 0));
    LiveBlock head = tree.head();
    int count = head.header.slot() < slot ? turns.after(head).size() : 0;
    for (int turn = 0; turn < count; turn++) {
      long due = dueMillis(slot, turn, head);
      next = due > nowMillis ? Math.min(next, due) : next;
    }
    return next;
  }

  /** A guess at the next slot's build, which changes nothing. */
  public Effect.@Nullable Build likelyBuild() {
    LiveBlock head = tree.head();
    if (keys.isEmpty() || !(turns.likelyFirstAfter(head) instanceof AuthorTurns.Likely likely)) {
      return null;
    }
    return keys.find(likely.turn().author()) instanceof LocalValidator own && own.voting
        ? buildFor(head, likely.slot(), likely.turn())
        : null;
  }

  private Effect.Build buildFor(LiveBlock parent, long slot, AuthorTurns.Turn turn) {
    return new Effect.Build(
        parent.header,
        slot,
        turn.rank(),
        turn.author(),
        transactionsAfter(parent),
        Effect.Build.Source.WHOLE_POOL);
  }

  private boolean build(long slot, long nowMillis, KeyHolder holder) {
    LiveBlock head = tree.head();
    if (keys.isEmpty() || head.header.slot() >= slot) {
      return false;
    }
    List<AuthorTurns.Turn> order = turns.after(head);
    for (int turn = 0; turn < order.size(); turn++) {
      AuthorTurns.Turn next = order.get(turn);
      if (seals.mayAuthor(next.author(), slot, head) && dueMillis(slot, turn, head) <= nowMillis) {
        Effect.Build build = buildFor(head, slot, next);
        if (build.equals(failed) || !isOpen(slot)) {
          return false;
        }
        building = holder.plan(build);
        if (building != null) {
          outbox.ask(building);
        }
        return building != null;
      }
    }
    return false;
  }

  /**
   * A backup waits longer when there is a sign that the network is slow, since a rival block would
   * slow it further: an earlier author's body is on its way, finality lags, or blocks are being
   * kept small.
   */
  private long dueMillis(long slot, int turn, LiveBlock head) {
    ChainParams params = genesis.params();
    boolean isBodyComing =
        head.children.stream()
            .anyMatch(child ->
                child.header.slot() == slot
                    && child.status == BlockStatus.HEADER
                    && turns.turnOf(child) < turn);
    // The half keeps it out of step with a later backup that has not seen that header (B7).
    long due = params.windowMillis(slot, turn) + (isBodyComing ? 3 * params.widthMillis() / 2 : 0);
    if (awaitsLateParents && head.children.stream().anyMatch(child -> isLate(child, slot))) {
      due = Math.max(due, params.slotStartMillis(slot) + params.slotMillis() / 2);
    }
    if (maxTransactions < params.maxTransactions()) {
      return Math.max(due, params.slotStartMillis(slot) + turn * params.unitMillis() / 2);
    }
    boolean isLagging = head.number() > tree.finalized().number() + params.slotsIn(1);
    return isLagging ? Math.max(due, params.thirdsMillis(slot, turn)) : due;
  }

  /**
   * A short slot may begin before the last block is imported, and one beside it would lose (B6).
   */
  private boolean isLate(LiveBlock child, long slot) {
    long age = slot - child.header.slot();
    return age > 0
        && age < genesis.params().slotsIn(1)
        && !child.isValid()
        && child.rejected == null;
  }

  /** Only a block with its body silences a backup, or a bare header could empty a slot. */
  private boolean isOpen(long slot) {
    LiveBlock head = tree.head();
    return head.header.slot() < slot
        && tree.inSlot(slot).stream()
            .noneMatch(
                rival -> rival.isBetterThan(head) && rival.isReady() && !tree.isEarly(rival));
  }
}
