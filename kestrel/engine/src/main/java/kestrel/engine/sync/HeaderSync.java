package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Blocks;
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
  private final Fetcher fetcher;
  private final BlockIntake intake;
  private final JustificationSync justifications;
  private final Map<PeerId, Trail> trails = new HashMap<>();

  /** For the near heads that peers name. */
  private final Map<BlockId, Lookup> descents = new HashMap<>();

  /** For the next page of headers, from any peer that says it is far ahead. */
  private Lookup ascent;

  /** F's number when it last moved or the trails last began again, and the time of that. */
  private long notedNumber = -1;

  private long notedMillis;

  HeaderSync(
      PeerContext context, Fetcher fetcher, BlockIntake intake, JustificationSync justifications) {
    this.context = context;
    this.fetcher = fetcher;
    this.intake = intake;
    this.justifications = justifications;
    this.ascent = fetcher.newLookup();
  }

  void announcedOrphan(Peer peer, BlockId block) {
    trailOf(peer).orphan = block;
  }

  void forget(Peer peer) {
    trails.remove(peer.id);
  }

  void advance() {
    beginAgainIfStuck();
    List<Peer> far = new ArrayList<>();
    Map<BlockId, List<Peer>> near = new LinkedHashMap<>();
    for (Peer peer : context.peers()) {
      Trail trail = trailOf(peer);
      BlockId head = peer.status().head();
      BlockId goal = lacks(head) || trail.orphan == null ? head : trail.orphan;
      if (!lacks(goal)) {
        trail.cursor = FROM_TIP;
        trail.orphan = null;
        continue;
      }
      List<Peer> offerers = near.computeIfAbsent(goal, _ -> new ArrayList<>());
      if (fetcher.hasPassed(trail.restUntilMillis) && fetcher.roomAt(peer) > 0) {
        if (trail.cursor == FROM_TIP && goal.number() <= intake.tipNumber() + NEAR) {
          offerers.add(peer);
        } else if (lacks(head) && climbFrom(peer, trail) <= intake.headerHorizon()) {
          far.add(peer);
        }
      }
    }
    descents.keySet().retainAll(near.keySet());
    near.forEach(this::descend);
    if (!far.isEmpty()) {
      climb(far);
    }
  }

  /**
   * A member's bare headers can put the tip past the horizon, and the head never follows them. So
   * while F stands still, a trail that is held back there goes on from the head now and then.
   */
  private void beginAgainIfStuck() {
    boolean hasMoved = context.finalizedNumber() != notedNumber;
    if (!hasMoved && context.now() - notedMillis < context.units(PeerContext.RETRY_UNITS)) {
      return;
    }
    notedNumber = context.finalizedNumber();
    notedMillis = context.now();
    for (Peer peer : context.peers()) {
      Trail trail = trailOf(peer);
      if (!hasMoved && climbFrom(peer, trail) > intake.headerHorizon()) {
        trail.cursor = context.chain.head().number() + 1;
      }
    }
  }

  private @Nullable Peer nextOf(List<Peer> offerers, Lookup lookup) {
    return fetcher.next(lookup, peer -> offerers.contains(peer) ? Lookup.Hint.STATED : null);
  }

  private boolean lacks(BlockId block) {
    return block.number() > context.finalizedNumber()
        && context.chain.statusOf(block.hash()) == BlockStatus.UNKNOWN;
  }

  private void descend(BlockId goal, List<Peer> offerers) {
    Lookup lookup = descents.computeIfAbsent(goal, _ -> fetcher.newLookup());
    Peer peer = nextOf(offerers, lookup);
    if (peer == null) {
      return;
    }
    Trail trail = trailOf(peer);
    long gap = Math.max(0, goal.number() - intake.tipNumber());
    int count = (int) Math.min(gap + 8, goal.number() - context.finalizedNumber());
    lookup.asked(peer, 1);
    trail.restUntilMillis = context.now() + 2 * context.timeoutMillis();
    trail.orphan = null;
    fetcher.askForHeaders(
        peer,
        goal.hash(),
        count,
        chain -> {
          if (chain.isEmpty()) {
            lookup.failed(peer);
          } else {
            lookup.renew(peer);
            descended(peer, trail, goal, chain);
          }
        });
  }

  private void descended(Peer peer, Trail trail, BlockId goal, List<Header> chain) {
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

  /** Everyone has a turn before anyone has another, unless an answer brings a whole new page. */
  private void climb(List<Peer> far) {
    Peer peer = nextOf(far, ascent);
    if (peer == null && !ascent.isWaiting()) {
      ascent = fetcher.newLookup();
      peer = nextOf(far, ascent);
    }
    if (peer != null) {
      climb(peer, ascent);
    }
  }

  private void climb(Peer peer, Lookup lookup) {
    Trail trail = trailOf(peer);
    long from = climbFrom(peer, trail);
    lookup.asked(peer, 2);
    trail.restUntilMillis = context.now() + 3 * context.timeoutMillis();
    fetcher.ask(
        peer,
        id -> new GetBlocks(id, new GetBlocks.UpFrom(from), GetBlocks.MAX_COUNT, false),
        Blocks.class,
        answer -> {
          long tipBefore = intake.tipNumber();
          if (climbed(peer, trail, from, chainUpFrom(from, answer))) {
            trail.restUntilMillis = context.now();
          }
          if (intake.tipNumber() >= tipBefore + GetBlocks.MAX_COUNT) {
            lookup.renew(peer);
          } else {
            lookup.answered(peer);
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
        && !context.chain.statusOf(last.hash()).isPlaced()) {
      trail.restUntilMillis = context.now() + context.units(1);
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
