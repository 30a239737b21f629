package kestrel.engine.grandpa;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.News;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/**
 * Marks (F8), and what follows from them: the rules Mark, Diverge and Finalize. A mark separates
 * what the set has decided from what this node has executed, since either may come first.
 */
public final class Finalizer {
  private final BlockTree tree;
  private final VotePool votes;
  private final Expiry expiry;
  private final Outbox outbox;
  private final NavigableMap<LiveBlock, Justification> marks = new TreeMap<>(LiveBlock.BEST_FIRST);
  private final Set<Hash> alarmed = new HashSet<>();
  private Checkpoint checkpoint;
  private @Nullable LiveBlock pending;
  private boolean diverged;

  /** The lowest valid justification of this set whose target has not become live. */
  private @Nullable Justification awaited;

  /** A block whose body has its root but does not decode, until the rules have seen it. */
  private @Nullable Block malformed;

  public Finalizer(
      Checkpoint checkpoint, BlockTree tree, VotePool votes, Expiry expiry, Outbox outbox) {
    this.checkpoint = checkpoint;
    this.tree = tree;
    this.votes = votes;
    this.expiry = expiry;
    this.outbox = outbox;
  }

  public Checkpoint checkpoint() {
    return checkpoint;
  }

  public boolean hasDiverged() {
    return diverged;
  }

  /** D3: an earlier run diverged, on a block that is still rejected. */
  public void stayDiverged() {
    diverged = true;
  }

  /** Whether the block will still be live once the F that is being written has moved. */
  public boolean willStayLive(LiveBlock block) {
    return pending == null || block.isAtOrAbove(pending);
  }

  /** The best marked block, or else F. */
  public Header bestMarked() {
    return marks.isEmpty() ? checkpoint.header() : marks.firstKey().header;
  }

  public boolean isMarkedFromAbove(LiveBlock block) {
    return marks.keySet().stream().anyMatch(marked -> marked.isAtOrAbove(block));
  }

  /** F8. */
  public void receive(ValidJustification valid, Hash genesisHash) {
    LiveBlock target = tree.live(valid.justification().target());
    if (valid.setId() == checkpoint.setId()
        && target != null
        && target.isInCurrentSet()
        && expiry.allows(target)
        && valid.justification().staysOnChain(target.header, genesisHash)) {
      marks.putIfAbsent(target, valid.justification());
    }
  }

  /** A valid justification of the current set waits for its target, which may never pass (D3). */
  public void await(Justification valid) {
    if (awaited == null
        || tree.live(awaited.target()) != null
        || valid.target().number() < awaited.target().number()) {
      awaited = valid;
    }
  }

  public long awaitedNumber() {
    return awaited == null || tree.live(awaited.target()) != null ? 0 : awaited.target().number();
  }

  /** Rule 2. The justification is made now, because its votes may be dropped before it is used. */
  public boolean mark() {
    for (Justification saved : votes.savedJustifications()) {
      if (tree.live(saved.target()) instanceof LiveBlock target
          && target.isInCurrentSet()
          && expiry.allows(target)
          && marks.putIfAbsent(target, saved) == null) {
        return true;
      }
    }
    for (long round : votes.rounds()) {
      if (votes.view(round).decision() instanceof Decision decision
          && expiry.allows(decision.block())
          && !marks.containsKey(decision.block())) {
        marks.put(decision.block(), justify(decision, round));
        return true;
      }
    }
    return false;
  }

  /** Rule 3. */
  public boolean diverge() {
    if (!tree.hasRejected()) {
      return false;
    }
    for (Map.Entry<LiveBlock, Justification> mark : marks.descendingMap().entrySet()) {
      LiveBlock rejected = mark.getKey().rejected;
      if (rejected != null && expiry.allows(mark.getKey())) {
        diverged = true;
        outbox.ask(
            new Effect.Diverged(
                rejected.header, mark.getKey().chain(), mark.getValue(), checkpoint.setId()));
        return true;
      }
    }
    return false;
  }

  /** D3's {@code header}: a quorum has finalized a chain through a header that fails B3. */
  public boolean divergeOnHeader(HeaderAdmission placement) {
    Map<Hash, Header> failed = placement.takeFailed();
    if (failed.isEmpty() || awaited == null || expiry.hasExpired()) {
      return false;
    }
    Hash hash = awaited.target().hash();
    Header header = failed.getOrDefault(hash, placement.findHeader(hash));
    List<Header> chain = new ArrayList<>();
    while (header != null && !failed.containsKey(header.hash())) {
      chain.add(header);
      Hash below = header.parentHash();
      Header parent = failed.getOrDefault(below, placement.findHeader(below));
      header = parent != null && parent.announcement() == null ? parent : null;
    }
    if (header != null
        && tree.find(header.parentHash()) instanceof LiveBlock parent
        && parent.areChildrenInCurrentSet()) {
      diverged = true;
      chain.addAll(parent.chain().reversed());
      outbox.ask(
          new Effect.DivergedOnHeader(
              header, parent.header, chain.reversed(), awaited, checkpoint.setId()));
    }
    return diverged;
  }

  public void noteMalformed(Block block) {
    malformed = block;
  }

  /** D3's {@code body}: a quorum has finalized a block whose body does not decode. */
  public boolean divergeOnBody() {
    Block found = malformed;
    malformed = null;
    if (found != null && tree.live(found.header().id()) instanceof LiveBlock block) {
      for (Map.Entry<LiveBlock, Justification> mark : marks.descendingMap().entrySet()) {
        if (mark.getKey().isAtOrAbove(block) && expiry.allows(mark.getKey())) {
          diverged = true;
          outbox.ask(
              new Effect.DivergedOnBody(
                  found, mark.getKey().chain(), mark.getValue(), checkpoint.setId()));
          return true;
        }
      }
    }
    return false;
  }

  /** The first half of rule 4. F moves in {@link #finish}, once the disk has it (F11). */
  public Effect.Finalize begin(LiveBlock block) {
    pending = block;
    return new Effect.Finalize(
        checkpoint.movedTo(block.header),
        block.chain(),
        requireNonNull(marks.get(block)),
        checkpoint.setId());
  }

  /** The block that F may move to now, if any. */
  public @Nullable LiveBlock next() {
    for (LiveBlock block : marks.keySet()) {
      if (block.isValid() && expiry.allows(block)) {
        return block;
      }
    }
    return null;
  }

  /**
   * F10: whether votes need not wait while F is being stored. That is so unless a move that is due
   * could change who may sign, by a new set or an echo, or would move the head, or the node might
   * have to stop. Nor is it while the rounds cannot be saved (S3.2).
   */
  public boolean isMoveRoutine() {
    return !tree.hasRejected()
        && !expiry.hasExpired()
        && !votes.isBelowSaved()
        && next() instanceof LiveBlock due
        && tree.head().isAtOrAbove(due)
        && due.chain().stream()
            .allMatch(header -> header.announcement() == null && header.echo().isEmpty());
  }

  /** Where F will be once the move that is being stored, and any that is due, are done. */
  public LiveBlock destination() {
    return pending != null && next() instanceof LiveBlock due ? due : tree.finalized();
  }

  /** Moves F, and returns its mark. */
  public Justification finish(HeaderAdmission placement) {
    LiveBlock block = requireNonNull(pending, "nothing is being finalized");
    Justification justification = requireNonNull(marks.get(block));
    pending = null;
    awaited = null;
    expiry.noteFinalizing(block);
    checkpoint = checkpoint.movedTo(block.header);
    placement.afterFinalizing(tree.finalizeAt(block));
    marks.keySet().removeIf(marked -> tree.live(marked.header.id()) == null);
    alarmed.removeIf(hash -> tree.find(hash) == null);
    outbox.tell(new News.Finalized(checkpoint, justification));
    return justification;
  }

  /** D2. */
  public void raiseAlarms() {
    if (tree.hasRejected() && !expiry.hasExpired()) {
      for (long round : votes.rounds()) {
        raiseAlarms(round, VoteKind.PREVOTE);
        raiseAlarms(round, VoteKind.PRECOMMIT);
      }
    }
  }

  private void raiseAlarms(long round, VoteKind kind) {
    Map<LiveBlock, BitSet> backers = new LinkedHashMap<>();
    for (TargetVotes target : votes.tally(round, kind).targets()) {
      LiveBlock block = tree.live(target.ballot().target());
      if (block != null && block.rejected != null) {
        backers.computeIfAbsent(block.rejected, _ -> new BitSet()).or(target.members());
      }
    }
    backers.forEach((rejected, members) -> {
      int count = members.cardinality();
      if (count > votes.set().tolerated() && alarmed.add(rejected.header.hash())) {
        Position position = new Position(checkpoint.setId(), round);
        outbox.ask(new Effect.Alarm(rejected.header, position, kind, count));
      }
    });
  }

  /** F7, with exactly t precommits: the lowest, which need the least ancestry. */
  private Justification justify(Decision decision, long round) {
    LiveBlock block = decision.block();
    List<Vote> lowestFirst = new ArrayList<>(votes.tally(round, VoteKind.PRECOMMIT).votes());
    lowestFirst.sort(Comparator.comparingLong(vote -> vote.ballot().target().number()));
    Map<Key, Justification.Precommit> precommits = new LinkedHashMap<>();
    Set<Header> ancestry = new LinkedHashSet<>();
    for (Vote vote : lowestFirst) {
      LiveBlock named = tree.live(vote.ballot().target());
      if (precommits.size() < votes.set().threshold()
          && named != null
          && decision.restsOn(named)
          && precommits.putIfAbsent(vote.voter(), Justification.Precommit.of(vote)) == null) {
        while (named != block && ancestry.add(named.header)) {
          named = named.parent();
        }
      }
    }
    return new Justification(
        round, block.header.id(), List.copyOf(precommits.values()), List.copyOf(ancestry));
  }
}
