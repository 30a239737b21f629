package kestrel.engine.sync;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.consensus.SyncView;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import org.jspecify.annotations.Nullable;

/** N6: fetches by hash the headers and bodies that consensus says it lacks. */
final class BlockFetch {
  private static final int MAX_LOOKUPS = 2048;

  /** Two targets, of two kinds, in three rounds (F10). */
  private static final int TARGETS_PER_MEMBER = 12;

  private static final int NEAR_HEADERS = 8;
  private static final int BODIES_PER_TURN = 2 * BodyWindow.MOST_HEIGHTS;

  /** One member's votes can name hundreds of made-up blocks, and the real ones must still come. */
  private static final int REQUESTS_KEPT_FOR_BODIES = 4;

  private final PeerContext context;
  private final SyncView chain;
  private final Fetcher fetcher;
  private final BlockIntake intake;
  private final BodyRebuilder rebuilder;
  private final BodyWindow window;
  private final Map<BlockId, Lookup> headerLookups = new HashMap<>();
  private final Map<Hash, Lookup> bodyLookups = new HashMap<>();

  BlockFetch(PeerContext context, Fetcher fetcher, BlockIntake intake, BodyRebuilder rebuilder) {
    this.context = context;
    this.chain = context.chain;
    this.fetcher = fetcher;
    this.intake = intake;
    this.rebuilder = rebuilder;
    this.window = fetcher.window;
  }

  Lookup lookupOfBody(Hash block) {
    return bodyLookups.computeIfAbsent(block, _ -> fetcher.newLookup());
  }

  int lookups() {
    return headerLookups.size() + bodyLookups.size();
  }

  void advance(long justifiedNumber) {
    fetchHeaders();
    fetchBodies(intake.executedNumber(justifiedNumber));
  }

  boolean lacksBodies(long justifiedNumber) {
    return !bodiesInReach(intake.executedNumber(justifiedNumber)).isEmpty();
  }

  /** Headers may be thousands ahead, and those that no window could reach are not looked at. */
  private List<Header> bodiesInReach(long executed) {
    return chain.missingBodies(executed + BodyWindow.MOST_HEIGHTS);
  }

  private void fetchHeaders() {
    if (headerLookups.isEmpty() && chain.missingHeaders().isEmpty()) {
      return;
    }
    List<BlockId> missing =
        chain.missingHeaders().stream()
            .filter(block -> block.number() <= intake.headerHorizon())
            .limit(MAX_LOOKUPS + (long) TARGETS_PER_MEMBER * context.currentSet().size())
            .collect(toCollection(ArrayList::new));
    headerLookups.keySet().retainAll(Set.copyOf(missing));
    missing.forEach(block -> headerLookups.computeIfAbsent(block, this::lookupOfHeader));
    Map<BlockId, Double> shares = missing.size() > 1 ? votersShares() : Map.of();
    missing.sort(
        Comparator.<BlockId, Boolean>comparing(block -> !chain.needs(block))
            .thenComparingDouble(block -> -waitedMillis(block) * shares.getOrDefault(block, 1.0)));
    for (BlockId block : missing) {
      Lookup lookup = requireNonNull(headerLookups.get(block));
      Peer peer =
          fetcher.next(
              lookup,
              each -> fetcher.roomAt(each) > REQUESTS_KEPT_FOR_BODIES ? hintOf(each, block) : null);
      if (peer != null) {
        askForHeaders(peer, block, lookup);
      }
    }
  }

  /** Each member has one share of the requests, however many missing blocks its votes name. */
  private Map<BlockId, Double> votersShares() {
    List<TargetVotes> open =
        chain.heldVotes().stream()
            .filter(votes -> headerLookups.containsKey(votes.ballot().target()))
            .toList();
    Map<Integer, Long> named =
        open.stream()
            .flatMap(votes -> votes.members().stream().boxed())
            .collect(groupingBy(member -> member, counting()));
    Map<BlockId, Double> shares = new HashMap<>();
    for (TargetVotes votes : open) {
      double share =
          votes.members().stream()
              .mapToDouble(member -> 1.0 / named.getOrDefault(member, 1L))
              .sum();
      shares.merge(votes.ballot().target(), share, Double::sum);
    }
    return shares;
  }

  private long waitedMillis(BlockId block) {
    return 1 + context.now() - requireNonNull(headerLookups.get(block)).idleSinceMillis();
  }

  /** A vote for the next block often outruns its announcement, which is cheaper than asking. */
  private Lookup lookupOfHeader(BlockId block) {
    Lookup lookup = fetcher.newLookup();
    if (block.number() == chain.head().number() + 1) {
      lookup.startAfter(context.timeoutMillis() / 5);
    }
    return lookup;
  }

  private void askForHeaders(Peer peer, BlockId block, Lookup lookup) {
    boolean isNear = Math.abs(block.number() - intake.tipNumber()) < NEAR_HEADERS;
    long aboveFinalized = block.number() - context.finalizedNumber();
    int count = Math.clamp(aboveFinalized, 1, isNear ? 2 * NEAR_HEADERS : GetBlocks.MAX_COUNT);
    lookup.asked(peer, 1);
    fetcher.askForHeaders(
        peer,
        block.hash(),
        count,
        headers -> {
          lookup.answered(peer);
          if (!headers.isEmpty()) {
            peer.knownBlocks.add(block.hash());
            intake.take(peer, headers);
          }
        });
  }

  private void fetchBodies(long executed) {
    window.forgetIf(block -> !intake.wantsBody(block));
    long horizon = executed - executed % window.bodiesPerRequest() + window.heights();
    List<Header> missing = new ArrayList<>();
    Map<Hash, Header> children = new HashMap<>();
    List<Header> all = bodiesInReach(executed);
    // A long fork lies wholly below the horizon, so its own depth must fit the window too.
    Map<Hash, Integer> depths = new HashMap<>();
    all.forEach(
        header -> depths.put(header.hash(), depths.getOrDefault(header.parentHash(), 0) + 1));
    for (Header header : bodiesInTurn(all)) {
      if (header.hasEmptyBody()) {
        intake.body(new Block(header, Body.EMPTY));
      } else if (header.number() <= horizon
          && depths.getOrDefault(header.hash(), 0) <= window.heights()) {
        missing.add(header);
        children.putIfAbsent(header.parentHash(), header);
      }
    }
    for (Header header : missing) {
      Lookup lookup = lookupOfBody(header.hash());
      Peer peer = fetcher.next(lookup, each -> hintOfBody(each, header));
      if (peer != null && !rebuilder.ask(peer, header, lookup)) {
        askForBodies(peer, runFrom(peer, header, children));
      }
    }
    bodyLookups.keySet().removeIf(block -> !intake.wantsBody(block));
    rebuilder.dropFinished();
  }

  /**
   * In a long stall faulty authors can pile up blocks whose bodies never come. Then the old ones
   * that nobody backs take turns, for U each, so that none is left out for good (N14).
   */
  private List<Header> bodiesInTurn(List<Header> all) {
    long turns = Math.ceilDiv(all.size(), BODIES_PER_TURN);
    long unit = context.unit();
    Set<Header> newest = turns == 1 ? Set.of() : lastWanted(all);
    List<Header> urgent = new ArrayList<>();
    List<Header> beforeTurn = new ArrayList<>();
    List<Header> inTurn = new ArrayList<>();
    for (Header header : all) {
      if (turns == 1 || chain.isRecent(header) || chain.isBacked(header.hash())) {
        urgent.add(header);
      } else if (newest.contains(header)) {
        beforeTurn.add(header);
      } else if (Math.floorMod(header.hash().w0() + unit, turns) == 0) {
        inTurn.add(header);
      }
    }
    Comparator<Header> longestIdle =
        Comparator.comparingLong(header -> lookupOfBody(header.hash()).idleSinceMillis());
    return Stream.of(urgent, beforeTurn, inTurn)
        .flatMap(part -> part.stream().sorted(longestIdle))
        .toList();
  }

  /**
   * A fork's bodies come to be wanted an epoch at a time, as its authors are proven. If each epoch
   * waited for its turn, catching up would hardly outrun the chain.
   */
  private Set<Header> lastWanted(List<Header> missing) {
    return missing.stream()
        .filter(header -> lookupOfBody(header.hash()).ageMillis() < context.units(1))
        .sorted(Comparator.comparingLong(header -> lookupOfBody(header.hash()).ageMillis()))
        .limit(BodyWindow.MOST_HEIGHTS)
        .collect(toSet());
  }

  /** A second try is for one block alone, or a child that nobody has would hide its parent. */
  private List<Header> runFrom(Peer peer, Header first, Map<Hash, Header> children) {
    List<Header> run = new ArrayList<>(List.of(first));
    while (run.size() < window.bodiesPerRequest() && lookupOfBody(first.hash()).isNew()) {
      Header child = children.get(run.getLast().hash());
      if (child == null
          || !lookupOfBody(child.hash()).isNew()
          || rebuilder.wasAnnounced(peer, child)) {
        break;
      }
      run.add(child);
    }
    return run;
  }

  private void askForBodies(Peer peer, List<Header> run) {
    run.forEach(header -> lookupOfBody(header.hash()).asked(peer, run.size() == 1 ? 2 : 4));
    fetcher.askForBodies(peer, run, answer -> takeBodies(peer, run, answer));
  }

  /** Returns how many were still lacked. */
  private int takeBodies(Peer peer, List<Header> run, Blocks answer) {
    int taken = 0;
    for (Blocks.Item item :
        answer.items().subList(0, Math.min(run.size(), answer.items().size()))) {
      if (item.body() != null && intake.body(new Block(item.header(), item.body()))) {
        taken++;
        // Or a node that is catching up would slow down the peers that help it most.
        context.charge(peer, -Prices.ofReading(item.body()));
      }
    }
    for (Header header : run) {
      Lookup lookup = bodyLookups.get(header.hash());
      if (lookup == null) {
        continue;
      }
      // An answer that was cut short, or to a run with a bad top, says nothing of the rest.
      if (taken > 0) {
        lookup.renew(peer);
      } else if (run.size() == 1 && peer.knownBlocks.contains(header.hash())) {
        lookup.failed(peer);
      } else {
        lookup.answered(peer);
      }
    }
    return taken;
  }

  private Lookup.@Nullable Hint hintOfBody(Peer peer, Header header) {
    if (!rebuilder.canAsk(peer, header) && window.holdsBack(peer, header)) {
      return null;
    }
    return rebuilder.hasDraft(peer, header) ? Lookup.Hint.BEGUN : hintOf(peer, header.id());
  }

  private static Lookup.Hint hintOf(Peer peer, BlockId block) {
    if (peer.knownBlocks.contains(block.hash())) {
      return Lookup.Hint.STATED;
    }
    boolean isLongEnough = peer.status().head().number() >= block.number();
    return isLongEnough ? Lookup.Hint.IMPLIED : Lookup.Hint.NONE;
  }
}
