package kestrel.pair.partner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.validator.KeyHolder;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/** Asks the partner for what this node lacks to judge its wishes, and shows it the same (G5). */
final class Asks {
  /** Faulty members can name any number of made-up blocks. */
  private static final int NAMED_AT_ONCE = 3;

  /** Two rounds hold no more of one member, even of one that votes twice (F2). */
  private static final int VOTES_OF_A_MEMBER = 10;

  /** After peers have left it to be shown a block, it does not wait for them for this long. */
  private static final int EAGER_UNITS = 4;

  private final KeyHolder.Parts parts;
  private final SignerSession session;
  private final long gossipMillis;
  private final Set<Ask> lacking = new LinkedHashSet<>();
  private final Map<Ask, Long> dueMillis = new LinkedHashMap<>();
  private long eagerUntilMillis = Long.MIN_VALUE;
  private boolean wasJustShown;
  private boolean isCheckingVotes;
  private boolean isCheckingBackers;

  Asks(KeyHolder.Parts parts, SignerSession session) {
    this.parts = parts;
    this.session = session;
    this.gossipMillis = parts.genesis().params().gossipMillis();
  }

  /** Must be said again before each {@link #sendWhatIsDue}, for as long as it is so. */
  void lack(Ask ask) {
    lacking.add(ask);
  }

  /** A vote counts only once the headers from F to its target are held (F3). */
  void lackVotes(Predicate<Hash> isOfNoUse) {
    lack(new AskVotes(parts.votes().position().setId()));
    parts.placement().missingHeaders().stream()
        .map(BlockId::hash)
        .filter(isOfNoUse.negate())
        .limit(NAMED_AT_ONCE)
        .forEach(hash -> lack(new AskBlock(hash)));
  }

  /** Peers are given a moment first, since they mostly bring it. */
  void sendWhatIsDue() {
    long nowMillis = parts.clock().timerMillis();
    dueMillis.keySet().retainAll(lacking);
    for (Ask ask : lacking) {
      long firstMillis =
          wasJustShown || nowMillis < eagerUntilMillis ? nowMillis : nowMillis + gossipMillis / 4;
      if (dueMillis.computeIfAbsent(ask, _ -> firstMillis) <= nowMillis) {
        dueMillis.put(ask, nowMillis + gossipMillis);
        session.send(ask);
      }
    }
    lacking.clear();
    wasJustShown = false;
  }

  long wakeMillis() {
    return dueMillis.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
  }

  void answer(Ask ask) {
    Position here = parts.votes().position();
    if (ask instanceof AskVotes(long setId) && setId == here.setId()) {
      session.send(new ShowVotes(parts.votes().save(here.round()).votes()));
    } else {
      session.show(ask);
    }
  }

  void noteShown() {
    wasJustShown = true;
    long nowMillis = parts.clock().timerMillis();
    if (nowMillis >= eagerUntilMillis) {
      eagerUntilMillis = nowMillis + EAGER_UNITS * parts.genesis().params().unitMillis();
    }
  }

  /** Checking is this node's own work, so a partner that could add to it could make it absent. */
  void check(List<Vote> shown) {
    Map<Key, Integer> counts = new HashMap<>();
    List<Vote> wanted = new ArrayList<>();
    for (Vote vote : shown) {
      if (parts.votes().wouldHold(vote)
          && counts.merge(vote.voter(), 1, Integer::sum) <= VOTES_OF_A_MEMBER) {
        wanted.add(vote);
      }
    }
    if (!wanted.isEmpty() && !isCheckingVotes) {
      isCheckingVotes = true;
      parts.outbox().ask(new Effect.CheckShown(wanted));
    }
  }

  void checked() {
    isCheckingVotes = false;
    wasJustShown = true;
  }

  /** G13.1. */
  void checkBackers(List<Heartbeat> shown) {
    List<Heartbeat> wanted =
        shown.stream().distinct().filter(parts.heartbeats()::wouldHold).toList();
    if (!wanted.isEmpty() && !isCheckingBackers) {
      isCheckingBackers = true;
      parts.outbox().ask(new Effect.CheckBackers(parts.genesis().hash(), wanted));
    }
  }

  void backersChecked() {
    isCheckingBackers = false;
  }

  boolean isCheckingVotes() {
    return isCheckingVotes;
  }

  /** The rule that a shown block breaks, if that can be told without executing it. */
  @Nullable String faultOf(Block block) {
    Header header = block.header();
    if (!block.bodyMatches()) {
      return BlockFault.BODY.explanation();
    }
    if (!block.body().isWithin(parts.genesis().params())) {
      return "limits: its body is larger than the chain allows (X3)";
    }
    return parts.tree().find(header.parentHash()) instanceof LiveBlock parent
            && AuthorSchedule.faultOf(parts.genesis(), parent.nextAuthors, parent.header, header)
                instanceof BlockFault fault
        ? fault.explanation()
        : null;
  }
}
