package kestrel.engine.forkchoice;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.News;
import kestrel.engine.api.Outbox;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Equivocation;
import org.jspecify.annotations.Nullable;

/** B4: takes headers in, and decides whether each waits, is dead, is live, or is discarded. */
public final class HeaderAdmission {
  /** An unexecuted block may announce any keys, so strangers share one allowance a slot. */
  private static final int ALLOWANCES_FOR_STRANGERS = 8;

  /** Each costs a check of its seal, whenever a block arrives above it. */
  public static final int MAX_ANCESTORS_BROUGHT_IN = 16;

  private final Header genesis;
  private final EngineLimits limits;
  private final BlockTree tree;
  private final Outbox outbox;
  private final WaitingHeaders waiting;
  private final UncheckedHeaders dead;
  private final NeededHeaders needed;
  private final Map<Hash, BlockId> missingParents = new LinkedHashMap<>();

  /** Waiting blocks that have been built on, but that a crowded tree would not take at once. */
  private final SequencedSet<Hash> leftOut = new LinkedHashSet<>();

  /** Needed headers that have failed B3, until {@link #takeFailed}. */
  private final Map<Hash, Header> failed = new LinkedHashMap<>();

  /** Since F last moved. The chain above such a header never connects, and so never comes. */
  private boolean hasAnyFailed;

  private long lastLeftOutUnit = -1;
  private long deadVersion;

  public HeaderAdmission(Header genesis, EngineLimits limits, BlockTree tree, Outbox outbox) {
    this.genesis = genesis;
    this.limits = limits;
    this.tree = tree;
    this.outbox = outbox;
    this.waiting = new WaitingHeaders(genesis.params(), limits.headerBytes());
    this.dead = new UncheckedHeaders(limits.headerBytes());
    this.needed = new NeededHeaders(tree, waiting, dead);
  }

  public NeededHeaders needed() {
    return needed;
  }

  public @Nullable Header findHeader(Hash hash) {
    LiveBlock block = tree.find(hash);
    return block != null ? block.header : findUnchecked(hash);
  }

  public BlockStatus statusOf(Hash hash) {
    LiveBlock block = tree.find(hash);
    if (block != null) {
      return block.status;
    }
    if (dead.find(hash) != null) {
      return BlockStatus.DEAD;
    }
    return waiting.find(hash) != null ? BlockStatus.WAITING : BlockStatus.UNKNOWN;
  }

  /** F3: the block that a vote for this target stands for, if any yet. */
  public @Nullable LiveBlock standIn(BlockId target) {
    if (target.number() <= tree.finalized().number()) {
      return tree.finalized();
    }
    if (dead.find(target.hash()) instanceof Header lost && lost.number() == target.number()) {
      return isDeadWithinReach(lost) ? tree.finalized() : null;
    }
    return tree.live(target) instanceof LiveBlock block && block.isVotable() ? block : null;
  }

  /** Rises whenever {@link #standIn}, or the shape of the tree, may have changed. */
  public long version() {
    return tree.version() + deadVersion;
  }

  public List<Header> deadHeaders() {
    return dead.headers();
  }

  public List<BlockId> missingHeaders() {
    return missingHeaders(false);
  }

  /**
   * What is needed comes first, so that no flood of orphans can crowd it out. A far target's chain
   * mostly comes from below, but a peer that has diverged gives it only by hash (D3.2).
   */
  public List<BlockId> missingHeaders(boolean hasFinalityStalled) {
    Stream<BlockId> wanted =
        hasAnyFailed || hasFinalityStalled ? needed.all() : needed.withinReach();
    return Stream.concat(wanted, missingParents.values().stream())
        .filter(id -> id.number() > tree.finalized().number() && findHeader(id.hash()) == null)
        .distinct()
        .toList();
  }

  /** D3: the needed headers that have failed B3 since this was last asked, by hash. */
  public Map<Hash, Header> takeFailed() {
    Map<Hash, Header> taken = Map.copyOf(failed);
    failed.clear();
    return taken;
  }

  public long nextWindowMillis() {
    return waiting.nextWindowMillis();
  }

  public void receive(Header header) {
    if (findHeader(header.hash()) != null) {
      return;
    }
    if (header.number() <= tree.finalized().number()) {
      outbox.reasons().dropped(Drop.HEADER_TOO_OLD, header);
      return;
    }
    if (header.isMalformed()) {
      noteFailed(header);
      outbox.reasons().dropped(Drop.HEADER_MALFORMED, header);
      return;
    }
    waiting.add(header);
    missingParents.remove(header.hash());
    needed.arrived(header);
  }

  public void receiveBody(Hash hash) {
    LiveBlock block = tree.find(hash);
    if (block == null) {
      waiting.makeWhole(hash);
    } else if (block.status == BlockStatus.HEADER) {
      tree.makeWhole(block);
      outbox.tell(new News.BlockWhole(block.header));
    }
  }

  /** Its children may have waited for their authors to be proven. */
  public void executed(Hash block) {
    waiting.lookAgain(waiting.childrenOf(block));
  }

  /** Applies B4 wherever it now applies. */
  public void place(long nowMillis) {
    admitOneLeftOut(nowMillis);
    for (Header next = waiting.takeDue(nowMillis);
        next != null;
        next = waiting.takeDue(nowMillis)) {
      place(next, nowMillis);
    }
    if (waiting.isOverfull() || dead.isOverfull()) {
      trim();
    }
  }

  /** F has moved. Blocks leave the tree only for cases 1 and 2, so those above F are dead. */
  public void afterFinalizing(List<Header> noLongerLive) {
    long number = tree.finalized().number();
    needed.afterFinalizing();
    hasAnyFailed = false;
    dead.headers().stream().filter(header -> header.number() <= number).forEach(dead::remove);
    noLongerLive.stream().filter(header -> header.number() > number).forEach(dead::add);
    missingParents.clear();
    waiting.lookAgain(waiting.headers());
  }

  private void place(Header header, long nowMillis) {
    LiveBlock parent = tree.find(header.parentHash());
    if (header.number() <= tree.finalized().number()) {
      drop(header, Drop.HEADER_TOO_OLD);
    } else if (isOnDeadFork(header)) {
      drop(header, Drop.HEADER_ON_DEAD_FORK);
      dead.add(header);
      deadVersion++;
      waiting.lookAgain(waiting.childrenOf(header.hash()));
    } else if (parent == null) {
      noteMissingParent(header);
      admitWithAncestors(header, nowMillis);
    } else if (AuthorSchedule.faultOf(genesis, parent.nextAuthors, parent.header, header)
        instanceof BlockFault fault) {
      fail(header, fault);
    } else if (mustWaitForWindow(header, nowMillis)) {
      waiting.lookAgainAtWindow(header);
    } else {
      admit(header, parent);
    }
  }

  private void noteFailed(Header header) {
    hasAnyFailed = true;
    if (needed.contains(header.id())) {
      failed.put(header.hash(), header);
    }
  }

  private void fail(Header header, BlockFault fault) {
    noteFailed(header);
    // A saved one was dead, and will be so again once a lost chain is as long as it was (S3.2).
    if (!needed.isSaved(header.id())) {
      drop(header, Drop.of(fault));
    }
  }

  private boolean isOnDeadFork(Header header) {
    Header finalized = tree.finalized().header;
    Header deadParent = dead.find(header.parentHash());
    return (header.number() == finalized.number() + 1
            && !header.parentHash().equals(finalized.hash()))
        || (deadParent != null && header.number() == deadParent.number() + 1);
  }

  /** A member can seal blocks for any number of future slots, so there is a bound on them (F10). */
  private boolean mustWaitForWindow(Header header, long nowMillis) {
    return isCrowded() && !needed.contains(header.id()) && isEarly(header, nowMillis);
  }

  private boolean isCrowded() {
    return tree.blocks().size() >= EngineLimits.CROWDED_TREE
        || tree.headerBytes() >= limits.headerBytes();
  }

  private boolean isEarly(Header header, long nowMillis) {
    return genesis.params().slotStartMillis(header.slot()) > nowMillis;
  }

  private void noteMissingParent(Header header) {
    if (findHeader(header.parentHash()) == null) {
      missingParents.put(header.parentHash(), header.parentId());
    }
  }

  /** An author's blocks beyond its allowance go on waiting, unless they are needed or built on. */
  private void admit(Header header, LiveBlock parent) {
    if (needed.contains(header.id())
        || (isWithinAllowance(header, parent.header, parent.nextAuthors)
            && (parent.hasProvenNextAuthors() || !isCrowded()))) {
      makeLive(header, parent);
    } else {
      noteRivals(header, parent);
      waiting.lookAgain(waiting.childrenOf(header.hash()));
    }
  }

  /**
   * A block within its own author's allowance brings in the ancestors that were too many. An early
   * one does not, since a member has no end of later slots.
   */
  private void admitWithAncestors(Header header, long nowMillis) {
    List<Header> chain = new ArrayList<>(List.of(header));
    LiveBlock base = null;
    while (base == null) {
      Header parent = waiting.find(chain.getFirst().parentHash());
      if (parent == null || chain.size() > MAX_ANCESTORS_BROUGHT_IN) {
        return;
      }
      chain.addFirst(parent);
      base = tree.find(parent.parentHash());
    }
    List<ValidatorSet> authors = new ArrayList<>(List.of(base.nextAuthors));
    chain.forEach(
        each -> authors.add(Objects.requireNonNullElse(each.announcement(), authors.getLast())));
    int top = chain.size() - 1;
    if (isEarly(header, nowMillis)) {
      waiting.lookAgainAtWindow(header);
    } else if (!AuthorSchedule.passes(genesis, authors.get(top), chain.get(top - 1), header)) {
      return;
    } else if (!isWithinAllowance(header, chain.get(top - 1), authors.get(top))) {
      waiting.lookAgain(waiting.childrenOf(header.hash()));
    } else if (isCrowded() && !isModest(base, chain.subList(0, top))) {
      if (base.hasProvenNextAuthors()) {
        leftOut.add(chain.getFirst().hash());
      }
    } else if (allPass(base.header, chain.subList(0, top), authors)) {
      for (Header each : chain) {
        base = makeLive(each, base);
      }
    }
  }

  /**
   * An honest chain may run through such a block, and nothing proves its children's authors until
   * it has been executed. So a crowded tree takes one in each U, the oldest first (F10).
   */
  private void admitOneLeftOut(long nowMillis) {
    long unit = genesis.params().unitAt(nowMillis);
    while (unit != lastLeftOutUnit && !leftOut.isEmpty()) {
      if (waiting.find(leftOut.removeFirst()) instanceof Header header
          && tree.find(header.parentHash()) instanceof LiveBlock parent
          && AuthorSchedule.passes(genesis, parent.nextAuthors, parent.header, header)) {
        makeLive(header, parent);
        lastLeftOutUnit = unit;
        leftOut.removeIf(hash -> waiting.find(hash) == null);
      }
    }
  }

  /** What a crowded tree still takes: no more than a vote could bring, and no made-up authors. */
  private boolean isModest(LiveBlock base, List<Header> ancestors) {
    return base.hasProvenNextAuthors()
        && ancestors.stream().allMatch(header -> header.announcement() == null)
        && Ballot.isWithinReach(ancestors.size(), ancestors.stream().mapToLong(Header::size).sum());
  }

  private boolean allPass(Header base, List<Header> chain, List<ValidatorSet> authors) {
    for (int i = 0; i < chain.size(); i++) {
      Header parent = i == 0 ? base : chain.get(i - 1);
      if (!AuthorSchedule.passes(genesis, authors.get(i), parent, chain.get(i))) {
        return false;
      }
    }
    return true;
  }

  private boolean isWithinAllowance(Header header, Header parent, ValidatorSet authors) {
    List<LiveBlock> rivals = tree.inSlot(header.slot());
    int allowance = isCrowded() ? 1 : limits.blocksPerAuthor();
    if (rivals.size() < allowance) {
      return true;
    }
    Key author = AuthorSchedule.authorOf(genesis, authors, parent, header);
    return blocksBy(author, header.slot()).size() < allowance
        && (tree.finalized().nextAuthors.contains(author)
            || rivals.size() < limits.blocksPerAuthor() * ALLOWANCES_FOR_STRANGERS);
  }

  /** Returns how many live blocks its author already has for its slot. */
  private int noteRivals(Header header, LiveBlock parent) {
    List<LiveBlock> earlier =
        tree.inSlot(header.slot()).isEmpty()
            ? List.of()
            : blocksBy(authorOf(header, parent), header.slot());
    if (earlier.size() == 1 && !earlier.getFirst().isReported) {
      report(earlier.getFirst(), header, parent);
    }
    return earlier.size();
  }

  private LiveBlock makeLive(Header header, LiveBlock parent) {
    int earlier = noteRivals(header, parent);
    boolean whole = waiting.isWhole(header);
    waiting.remove(header);
    LiveBlock block = tree.add(header, parent, earlier >= limits.blocksPerAuthor());
    block.isRival = earlier > 0;
    waiting.lookAgain(waiting.childrenOf(header.hash()));
    if (whole) {
      receiveBody(header.hash());
    }
    return block;
  }

  /** Evidence is kept for good, so it is not taken against keys that anyone could have made up. */
  private void report(LiveBlock first, Header second, LiveBlock parent) {
    Key author = authorOf(second, parent);
    if (parent.isValid() || tree.finalized().nextAuthors.contains(author)) {
      first.isReported = true;
      outbox.ask(
          new Effect.Equivocated(new Equivocation.DoubleBlock(author, first.header, second)));
    }
  }

  private List<LiveBlock> blocksBy(Key author, long slot) {
    return tree.inSlot(slot).stream()
        .filter(block -> !block.isFinalized())
        .filter(block -> authorOf(block.header, block.parent()).equals(author))
        .toList();
  }

  private Key authorOf(Header header, LiveBlock parent) {
    return AuthorSchedule.authorOf(genesis, parent.nextAuthors, parent.header, header);
  }

  private void drop(Header header, Drop reason) {
    waiting.remove(header);
    outbox.reasons().dropped(reason, header);
  }

  private @Nullable Header findUnchecked(Hash hash) {
    Header header = waiting.find(hash);
    return header != null ? header : dead.find(hash);
  }

  private boolean isDeadWithinReach(Header top) {
    long blocks = top.number() - tree.finalized().number();
    long bytes = 0;
    for (Header header = top; header != null; header = dead.find(header.parentHash())) {
      bytes += header.size();
      if (!Ballot.isWithinReach(blocks, bytes)) {
        return false;
      }
      if (header.number() == tree.finalized().number() + 1) {
        return true;
      }
    }
    return false;
  }

  private void trim() {
    Stream.concat(waiting.trim(needed::worthOf).stream(), dead.trim(needed::worthOf).stream())
        .forEach(header -> outbox.reasons().dropped(Drop.HEADER_NO_ROOM, header));
    deadVersion++;
    needed.renew();
    missingParents.clear();
    waiting.headers().forEach(this::noteMissingParent);
  }
}
