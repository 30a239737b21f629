package kestrel.engine.validator;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import org.jspecify.annotations.Nullable;

/** B7: asks for a block when it is a key's turn, and seals it if it is still wanted when built. */
public final class BlockAuthor {
  private final Header genesis;
  private final BlockTree tree;
  private final LocalValidators keys;
  private final HeartbeatPool heartbeats;
  private final Outbox outbox;
  private Effect.@Nullable Build building;
  private @Nullable UnsealedHeader built;

  /** The last build that gave no block, which would give none again. */
  private Effect.@Nullable Build failed;

  private record Turns(long slot, Header parent, List<Key> authors) {}

  private @Nullable Turns turns;

  public BlockAuthor(
      Header genesis,
      BlockTree tree,
      LocalValidators keys,
      HeartbeatPool heartbeats,
      Outbox outbox) {
    this.heartbeats = heartbeats;
    this.genesis = genesis;
    this.tree = tree;
    this.keys = keys;
    this.outbox = outbox;
  }

  /** F9's Author, in two halves with the build between them. */
  public boolean author(long nowMillis) {
    long slot = genesis.params().slotAt(nowMillis);
    if (building == null) {
      return build(slot, nowMillis);
    }
    if (built == null) {
      return false;
    }
    if (building.slot() == slot
        && tree.find(built.parentHash()) != null
        && keys.mayAuthor(building.author(), slot)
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

  /** When the next window opens, in this slot or the next. */
  public long nextWindowMillis(long nowMillis) {
    ChainParams params = genesis.params();
    long slot = params.slotAt(nowMillis);
    for (int rank = 1; slot >= 0 && rank < params.ranks(); rank++) {
      if (params.windowMillis(slot, rank) > nowMillis) {
        return params.windowMillis(slot, rank);
      }
    }
    return params.slotStartMillis(Math.max(slot + 1, 0));
  }

  private boolean build(long slot, long nowMillis) {
    LiveBlock head = tree.head();
    if (keys.isEmpty() || head.header.slot() >= slot) {
      return false;
    }
    List<Key> authors = authors(slot, head);
    for (int rank = 0; rank < authors.size(); rank++) {
      if (genesis.params().windowMillis(slot, rank) <= nowMillis
          && keys.mayAuthor(authors.get(rank), slot)) {
        Effect.Build build =
            new Effect.Build(
                head.header, slot, rank, authors.get(rank), genesis.params().maxTransactions());
        if (build.equals(failed) || !isOpen(slot)) {
          return false;
        }
        building = build;
        outbox.ask(build);
        return true;
      }
    }
    return false;
  }

  /** Only a block with its body silences a backup, or a bare header could empty a slot. */
  private boolean isOpen(long slot) {
    LiveBlock head = tree.head();
    return head.header.slot() < slot
        && tree.inSlot(slot).stream()
            .noneMatch(
                rival -> rival.isBetterThan(head) && rival.isReady() && !tree.isEarly(rival));
  }

  private List<Key> authors(long slot, LiveBlock parent) {
    if (turns == null || turns.slot() != slot || !turns.parent().equals(parent.header)) {
      turns =
          new Turns(
              slot,
              parent.header,
              AuthorSchedule.authors(genesis, parent.nextAuthors, parent.header, slot));
    }
    return turns.authors();
  }
}
