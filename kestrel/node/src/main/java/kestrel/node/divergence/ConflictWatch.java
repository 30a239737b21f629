package kestrel.node.divergence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Event;
import kestrel.engine.consensus.ConsensusView;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Looks for proof that validators have finalized two chains (D4). Consensus cannot: it knows
 * neither the blocks below F nor the earlier sets, and asks nothing of a peer that is not ahead.
 *
 * <p>The consensus thread only collects what peers say and show. Once a slot, another thread
 * compares a bounded amount of that with the store, so no peer can make it expensive.
 */
public final class ConflictWatch {
  private static final int MAX_SETS_BACK = 255;
  private static final int MAX_HELD = 8;

  /**
   * Of what one peer has shown: a full answer, for a set of 600. No peer can use another's (N14).
   */
  private static final long MAX_SHOWN_BYTES = 4 << 20;

  /** What a peer's Status says is final, and how many sets back its chain is next asked for. */
  private static final class Stance {
    volatile Status status;
    int setsBack;

    Stance(Status status) {
      this.status = status;
    }
  }

  private final Store store;
  private final Executor thread;
  private final Consumer<Event> events;
  private final Consumer<ValidJustification> found;
  private final Map<PeerId, Stance> stances = new HashMap<>();
  private final Map<PeerId, List<Justification>> shown = new HashMap<>();

  /** Valid justifications from above F, which may yet end up on the other side of it. */
  private final List<ValidJustification> ahead = new ArrayList<>();

  private long lookedMillis;
  private volatile boolean isLooking;

  public ConflictWatch(
      Store store, Executor thread, Consumer<Event> events, Consumer<ValidJustification> found) {
    this.store = store;
    this.thread = thread;
    this.events = events;
    this.found = found;
  }

  /** Call on the consensus thread, after the engine has handled the event. */
  public void handled(Event event, ConsensusView consensus, long nowMillis) {
    switch (event) {
      case Event.Received received -> collect(received.peer(), received.message(), consensus);
      case Event.Disconnected end -> stances.remove(end.peer());
      case Event.Checked checked when checked.justification() != null -> {
        if (ahead.size() == MAX_HELD) {
          ahead.removeLast();
        }
        ahead.add(checked.justification());
      }
      default -> {}
    }
    if (consensus.expiry().hasExpired()) {
      // Whoever has the old keys could sign all of this (F12).
      ahead.clear();
      shown.clear();
    } else if (!isLooking
        && Math.abs(nowMillis - lookedMillis) >= store.genesis().params().unitMillis()) {
      lookedMillis = nowMillis;
      look(consensus);
    }
  }

  private void collect(PeerId peer, Message message, ConsensusView consensus) {
    switch (message) {
      case Status status -> stances.computeIfAbsent(peer, _ -> new Stance(status)).status = status;
      case Justifications answer ->
          hold(peer, answer.items().stream().map(Justifications.Item::justification), consensus);
      case Blocks answer ->
          hold(peer, answer.items().stream().map(Blocks.Item::justification), consensus);
      default -> {}
    }
  }

  private void hold(PeerId peer, Stream<@Nullable Justification> all, ConsensusView consensus) {
    Stance stance = stances.get(peer);
    boolean isOfEarlierSet =
        stance != null && stance.status.position().setId() < consensus.checkpoint().setId();
    List<Justification> doubtful = new ArrayList<>();
    long bytes = 0;
    for (Justification each : all.filter(Objects::nonNull).map(Objects::requireNonNull).toList()) {
      if (isOfEarlierSet || isDecided(each.target(), consensus)) {
        bytes += each.encode().length;
        if (bytes > MAX_SHOWN_BYTES) {
          break;
        }
        doubtful.add(each);
      }
    }
    if (!doubtful.isEmpty()) {
      shown.put(peer, doubtful);
    }
  }

  private static boolean isDecided(BlockId block, ConsensusView consensus) {
    return block.number() <= consensus.checkpoint().header().number() || isDead(block, consensus);
  }

  private static boolean isDead(BlockId block, ConsensusView consensus) {
    return consensus.statusOf(block.hash()) == BlockStatus.DEAD;
  }

  private void look(ConsensusView consensus) {
    Checkpoint finalized = consensus.checkpoint();
    List<Runnable> work = new ArrayList<>();
    for (ValidJustification valid : List.copyOf(ahead)) {
      BlockId target = valid.justification().target();
      boolean isDead = isDead(target, consensus);
      if (isDecided(target, consensus)) {
        ahead.remove(valid);
        work.add(() -> {
          if (isOffChain(target, isDead, valid.setId(), finalized)) {
            found.accept(valid);
          }
        });
      }
    }
    for (List<Justification> justifications : shown.values()) {
      List<Boolean> dead =
          justifications.stream().map(each -> isDead(each.target(), consensus)).toList();
      work.add(() -> examineFirstOffChain(justifications, dead, finalized));
    }
    shown.clear();
    stances.forEach((peer, stance) -> {
      Status status = stance.status;
      boolean isDead = isDead(status.finalized(), consensus);
      work.add(() -> {
        if (isOffChain(status.finalized(), isDead, status.position().setId(), finalized)) {
          askForProof(peer, stance, Math.min(status.position().setId(), finalized.setId()));
        }
      });
    });
    isLooking = true;
    thread.execute(() -> {
      work.forEach(Runnable::run);
      isLooking = false;
    });
  }

  /** No honest member of a set votes above the block that ended it (F8), so that counts too. */
  private boolean isOffChain(BlockId block, boolean isDead, long setId, Checkpoint finalized) {
    if (block.number() > finalized.header().number()) {
      return isDead || setId < finalized.setId();
    }
    Hash own = store.blocks().finalizedHash(block.number());
    return own != null && !own.equals(block.hash());
  }

  /** Only the last set that both chains share can prove it, so each request starts further back. */
  private void askForProof(PeerId peer, Stance stance, long latestSetId) {
    events.accept(new Event.Doubted(peer, Math.max(firstSetId(), latestSetId - stance.setsBack)));
    stance.setsBack = stance.setsBack < MAX_SETS_BACK ? 2 * stance.setsBack + 1 : 0;
  }

  private void examineFirstOffChain(
      List<Justification> justifications, List<Boolean> dead, Checkpoint finalized) {
    long oldestSetId = Math.max(firstSetId(), finalized.setId() - MAX_SETS_BACK);
    for (int i = 0; i < justifications.size(); i++) {
      Justification justification = justifications.get(i);
      if (!isOffChain(justification.target(), dead.get(i), oldestSetId, finalized)) {
        continue;
      }
      for (long setId = finalized.setId(); setId >= oldestSetId; setId--) {
        ValidatorSet set = isBegunBy(setId, justification) ? setOf(setId) : null;
        if (set != null && isOffChain(justification.target(), dead.get(i), setId, finalized)) {
          ValidJustification.check(justification, setId, set).ifPresent(found);
          break;
        }
      }
      return;
    }
  }

  /** An answer does not say which set signed, but one signature tells whether a given set did. */
  private static boolean isBegunBy(long setId, Justification justification) {
    Position position = new Position(setId, justification.round());
    return justification.precommits().stream()
        .limit(1)
        .anyMatch(first -> first.toVote(position).isValidlySigned());
  }

  private @Nullable ValidatorSet setOf(long setId) {
    Header announcer = store.blocks().endOfSet(setId - 1);
    return announcer == null ? null : announcer.announcement();
  }

  private long firstSetId() {
    return Position.first(store.genesis().hash()).setId();
  }
}
