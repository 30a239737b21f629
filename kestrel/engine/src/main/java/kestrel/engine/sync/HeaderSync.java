package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.PendingRequests;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * N6: follows each peer's chain to its head. A head near the tip is fetched downward. Otherwise the
 * chain is fetched upward, from where it leaves what is known, so no header waits for its parent.
 */
final class HeaderSync {
  private static final int NEAR = 32;
  private static final int FIRST_STEP_BACK = 128;
  private static final long FROM_TIP = -1;

  /** How far the following of one peer has got. */
  private static final class Trail {
    /** A block that the peer announced, whose parent was unknown. */
    @Nullable BlockId orphan;

    long cursor = FROM_TIP;
    long stepBack = FIRST_STEP_BACK;
    long restUntilMillis = Long.MIN_VALUE;
  }

  private final PeerContext context;
  private final PendingRequests requests;
  private final BlockIntake intake;
  private final JustificationSync justifications;
  private final Timer timer;
  private final Map<PeerId, Trail> trails = new HashMap<>();

  /** The heads that some peer is being asked for, and until when that peer is waited for. */
  private final Map<Hash, Long> askedUntilMillis = new BoundedMap<>(256);

  private long climbingUntilMillis = Long.MIN_VALUE;

  /** Asked next, since its last answer raised the tip by a full page, which no liar's can. */
  private @Nullable PeerId bestClimber;

  HeaderSync(
      PeerContext context,
      PendingRequests requests,
      BlockIntake intake,
      JustificationSync justifications,
      Timer timer) {
    this.context = context;
    this.requests = requests;
    this.intake = intake;
    this.justifications = justifications;
    this.timer = timer;
  }

  void announcedOrphan(Peer peer, BlockId block) {
    trailOf(peer).orphan = block;
  }

  void forget(Peer peer) {
    trails.remove(peer.id);
  }

  void advance() {
    List<Peer> far = new ArrayList<>();
    // In a fixed order, two silent peers could take turns at being asked for the same head.
    List<Peer> peers = new ArrayList<>(context.peers());
    Collections.shuffle(peers, context.random);
    for (Peer peer : peers) {
      Trail trail = trailOf(peer);
      BlockId head = peer.status().head();
      BlockId goal = lacks(head) || trail.orphan == null ? head : trail.orphan;
      if (!lacks(goal)) {
        trail.cursor = FROM_TIP;
        trail.orphan = null;
      } else if (hasPassed(trail.restUntilMillis) && requests.canAsk(peer)) {
        if (trail.cursor == FROM_TIP && goal.number() <= intake.tipNumber() + NEAR) {
          descend(peer, trail, goal);
        } else if (lacks(head) && climbFrom(peer, trail) <= intake.headerHorizon()) {
          far.add(peer);
        }
      }
    }
    if (!far.isEmpty() && hasPassed(climbingUntilMillis)) {
      climb(far.stream().filter(p -> p.id.equals(bestClimber)).findAny().orElse(context.pick(far)));
    }
  }

  private boolean lacks(BlockId block) {
    return block.number() > context.finalizedNumber()
        && context.consensus.statusOf(block.hash()) == BlockStatus.UNKNOWN;
  }

  private boolean hasPassed(long millis) {
    if (context.now() < millis) {
      timer.at(millis);
    }
    return context.now() >= millis;
  }

  private void descend(Peer peer, Trail trail, BlockId goal) {
    if (!hasPassed(askedUntilMillis.getOrDefault(goal.hash(), Long.MIN_VALUE))) {
      return;
    }
    long gap = Math.max(0, goal.number() - intake.tipNumber());
    int count = (int) Math.min(gap + 8, goal.number() - context.finalizedNumber());
    askedUntilMillis.put(goal.hash(), context.now() + context.patienceMillis());
    timer.after(context.patienceMillis());
    trail.restUntilMillis = context.now() + 2 * context.patienceMillis();
    trail.orphan = null;
    requests.ask(
        peer,
        id -> new GetBlocks(id, new GetBlocks.DownFrom(goal.hash()), count, false),
        Blocks.class,
        answer -> descended(peer, trail, goal, BlockIntake.chainDownFrom(goal.hash(), answer)));
  }

  private void descended(Peer peer, Trail trail, BlockId goal, List<Header> chain) {
    askedUntilMillis.remove(goal.hash());
    if (chain.isEmpty()) {
      return;
    }
    if (!intake.connects(chain.getFirst())) {
      trail.cursor = Math.max(0, chain.getFirst().number() - FIRST_STEP_BACK);
      trail.restUntilMillis = context.now();
      return;
    }
    intake.headers(peer, chain);
    if (!lacks(goal)) {
      trail.restUntilMillis = context.now();
    }
  }

  private long climbFrom(Peer peer, Trail trail) {
    long from = trail.cursor == FROM_TIP ? intake.tipNumber() + 1 : trail.cursor;
    return Math.max(context.finalizedNumber() + 1, Math.min(from, peer.status().head().number()));
  }

  private void climb(Peer peer) {
    Trail trail = trailOf(peer);
    long from = climbFrom(peer, trail);
    long untilMillis = context.now() + 2 * context.patienceMillis();
    climbingUntilMillis = untilMillis;
    timer.at(untilMillis);
    trail.restUntilMillis = untilMillis + context.patienceMillis();
    bestClimber = null;
    requests.ask(
        peer,
        id -> new GetBlocks(id, new GetBlocks.UpFrom(from), GetBlocks.MAX_COUNT, false),
        Blocks.class,
        answer -> {
          if (climbingUntilMillis == untilMillis) {
            climbingUntilMillis = context.now();
          }
          long tipBefore = intake.tipNumber();
          if (climbed(peer, trail, from, chainUpFrom(from, answer))) {
            trail.restUntilMillis = context.now();
            bestClimber = intake.tipNumber() >= tipBefore + GetBlocks.MAX_COUNT ? peer.id : null;
          }
        });
  }

  /** Returns whether the answer brought the peer's head nearer. */
  private boolean climbed(Peer peer, Trail trail, long from, List<Blocks.Item> items) {
    trail.cursor = FROM_TIP;
    if (items.isEmpty()) {
      return false;
    }
    if (!intake.connects(items.getFirst().header())) {
      trail.cursor = Math.max(0, from - trail.stepBack);
      trail.stepBack = Math.min(4 * trail.stepBack, 1L << 32);
      return true;
    }
    trail.stepBack = FIRST_STEP_BACK;
    intake.headers(peer, items.stream().map(Blocks.Item::header).toList());
    justifications.cameWithBlocks(peer, items);
    Header last = items.getLast().header();
    if (last.number() > context.finalizedNumber()
        && !context.consensus.statusOf(last.hash()).isPlaced()) {
      trail.restUntilMillis = context.now() + context.slots(1);
      return false;
    }
    trail.cursor = last.number() < intake.tipNumber() ? last.number() + 1 : FROM_TIP;
    return last.number() < peer.status().head().number() || !lacks(peer.status().head());
  }

  private static List<Blocks.Item> chainUpFrom(long from, Blocks answer) {
    List<Blocks.Item> chain = new ArrayList<>();
    for (Blocks.Item item : answer.items()) {
      boolean follows =
          chain.isEmpty() || item.header().parentHash().equals(chain.getLast().header().hash());
      if (!follows
          || item.header().number() != from + chain.size()
          || chain.size() == GetBlocks.MAX_COUNT) {
        break;
      }
      chain.add(item);
    }
    return chain;
  }

  private Trail trailOf(Peer peer) {
    return trails.computeIfAbsent(peer.id, _ -> new Trail());
  }
}
