package kestrel.pair.partner;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.validator.KeyHolder;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.pair.SignerMessage.Trial;
import kestrel.protocol.pair.SignerMessage.Tried;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** While the pair is in dispute, tries pooled transactions on both nodes before any draft (G7). */
final class Screen {
  /** A dispute may depend on the state, and a flaky client bars the innocent. */
  private static final int BARRED_UNITS = 256;

  /** For so long after a draft of this node's is refused, trials are believed whatever they say. */
  private static final int BELIEVED_UNITS = 16;

  /** Each round goes through these in turn. */
  private sealed interface Step {
    record Resting(long untilMillis) implements Step {}

    record Listing() implements Step {}

    record Computing() implements Step {}

    record Waiting(Trial trial, long untilMillis) implements Step {}
  }

  private final KeyHolder.Parts parts;
  private final ChainParams params;
  private final SignerSession session;

  /** What the pool last offered on each of some heads, so that a ban leaves the drafter a list. */
  private final SequencedMap<Hash, SequencedMap<Transaction, Key>> offers = new BoundedMap<>(4);

  private Suspects suspects = new Suspects();
  private long suspectsSinceMillis;
  private Step step = new Step.Resting(0);
  private long lastId;

  /** Drafts wait until then, or until all that was pooled when screening began has been judged. */
  private long readyMillis;

  private @Nullable Set<Transaction> firstOffered;
  private boolean wasDraftScreened;
  private long believedUntilMillis;

  /** Halved each time that a draft of cleared transactions is refused, until one is sealed. */
  private int limit;

  private boolean isAnsweringPartner;

  Screen(KeyHolder.Parts parts, SignerSession session) {
    this.parts = parts;
    this.params = parts.genesis().params();
    this.session = session;
  }

  /** A partner that is back may have been patched, and one that stays away disputes nothing. */
  void noteChange(Pair before, Pair now) {
    boolean isBack = now.partner().areBothPresent() && !before.partner().areBothPresent();
    boolean isOver = now.partner() == Partner.ABSENT && !now.isInDispute();
    if (isBack
        || isOver
        || nowMillis() - suspectsSinceMillis > BARRED_UNITS * params.unitMillis()) {
      suspects = new Suspects();
      suspectsSinceMillis = nowMillis();
      beginAnew();
    }
    if (isOn(now) && !isOn(before)) {

      beginAnew();
      limit = params.maxTransactions();
    }
  }

  private void beginAnew() {
    offers.clear();
    firstOffered = null;
    readyMillis = nowMillis() + 3 * params.gossipMillis();
  }

  // Drafts.

  boolean isReady() {
    return !isOn() || nowMillis() >= readyMillis;
  }

  boolean isBarred(Hash transaction) {
    return suspects.isBarred(transaction);
  }

  Effect.Build restrict(Effect.Build build) {
    // Trials compare builders, one of which may be wrong where both nodes judge blocks alike.
    if (isOn() && suspects.leavesOutMany() && nowMillis() >= believedUntilMillis) {
      wasDraftScreened = false;
      return build;
    }
    wasDraftScreened = isOn();
    if (!isOn()) {
      return build.from(new Effect.Build.Source.Pool(suspects.barred()), build.maxTransactions());
    }
    List<Transaction> cleared =
        offers.isEmpty()
            ? List.of()
            : suspects.clearedOf(
                offers.getOrDefault(build.parent().hash(), offers.lastEntry().getValue()));
    return build.from(
        new Effect.Build.Source.Only(cleared), Math.min(build.maxTransactions(), limit));
  }

  /** Transactions that pass apart can still be disputed together. */
  void noteRefused(Body draft) {
    believedUntilMillis = nowMillis() + BELIEVED_UNITS * params.unitMillis();
    if (wasDraftScreened) {
      suspects.doubt(draft);
      limit = draft.size() / 2;
    }
  }

  void noteSealed(Body body) {
    if (body.transactions().stream().anyMatch(each -> isBarred(each.hash()))) {
      believedUntilMillis = 0;
    }
    limit = params.maxTransactions();
  }

  // The rounds.

  void advance() {
    if (nowMillis() >= stepEndsMillis()) {
      step = new Step.Listing();
      parts.outbox().ask(new Effect.ListPool(2 * params.maxTransactions(), suspects.barred()));
    }
  }

  /** The empty body comes first: if the nodes differ on that, no transaction is to blame. */
  void listed(Event.PoolListed pool) {
    rest();
    if (!(parts.tree().find(pool.head()) instanceof LiveBlock head) || !head.isValid()) {
      return;
    }
    offers.putLast(pool.head(), pool.offered());
    firstOffered = Objects.requireNonNullElse(firstOffered, pool.offered().keySet());
    if (pool.offered().keySet().stream()
        .filter(firstOffered::contains)
        .allMatch(suspects::isJudged)) {
      readyMillis = 0;
    }
    List<Body> bodies = new ArrayList<>(suspects.bodiesFor(pool.offered(), params));
    if (bodies.isEmpty()) {
      return;
    }
    bodies.addFirst(Body.EMPTY);
    long slot = Math.max(parts.clock().slot(), head.header.slot() + 1);
    Key author = head.nextAuthors.member(0);

    step = new Step.Computing();
    parts.outbox().ask(new Effect.ComputeRoots(null, head.header, slot, author, bodies));
  }

  void computed(Event.RootsComputed result) {
    Effect.ComputeRoots asked = result.asked();
    List<Hash> roots = result.roots();
    if (asked.answering() instanceof Trial theirs) {
      isAnsweringPartner = false;
      List<Boolean> agrees =
          IntStream.range(0, roots.size())
              .mapToObj(index -> roots.get(index).equals(theirs.bodies().get(index).root()))
              .toList();
      session.send(new Tried(theirs.id(), agrees));
      return;
    }
    List<Trial.Rooted> bodies =
        IntStream.range(0, roots.size())
            .mapToObj(index -> new Trial.Rooted(asked.bodies().get(index), roots.get(index)))
            .toList();
    // From the clock, so that an answer to an earlier process is not taken for one to this.
    lastId = Math.max(lastId + 1, parts.clock().nowMillis());
    Trial trial =
        new Trial(lastId % (1L << 32), asked.parent().hash(), asked.slot(), asked.author(), bodies);
    step = new Step.Waiting(trial, nowMillis() + params.unitMillis());
    session.send(trial);
  }

  void tried(Tried answer) {
    if (!(step instanceof Step.Waiting(Trial trial, _)) || trial.id() != answer.id()) {
      return;
    }
    rest();
    List<Boolean> agrees = answer.agrees();
    int count = Math.min(agrees.size(), trial.bodies().size());
    if (count == 0) {
      return;
    }
    if (!agrees.getFirst()) {
      readyMillis = 0;
      return;
    }
    List<Hash> barred = new ArrayList<>();
    for (int index = 1; index < count; index++) {
      suspects.note(trial.bodies().get(index).body(), agrees.get(index)).ifPresent(barred::add);
    }
    if (!barred.isEmpty()) {
      parts.outbox().ask(new Effect.Barred(barred));
    }
    if (count > 1 && (agrees.contains(false) || count < trial.bodies().size() || !isReady())) {
      step = new Step.Resting(0);
    }
  }

  /** The partner's trial, which is answered whether or not this node screens. */
  void answer(Trial trial) {
    if (!isAnsweringPartner
        && parts.tree().find(trial.parent()) instanceof LiveBlock parent
        && parent.isValid()) {
      isAnsweringPartner = true;
      List<Body> bodies = trial.bodies().stream().map(Trial.Rooted::body).toList();
      parts
          .outbox()
          .ask(new Effect.ComputeRoots(trial, parent.header, trial.slot(), trial.author(), bodies));
    } else {
      session.send(new Tried(trial.id(), List.of()));
    }
  }

  long wakeMillis() {
    return Math.min(stepEndsMillis(), isReady() ? Long.MAX_VALUE : readyMillis);
  }

  private long stepEndsMillis() {
    return switch (step) {
      case Step.Resting(long untilMillis) when isOn() -> untilMillis;
      case Step.Waiting(_, long untilMillis) when isOn() -> untilMillis;
      default -> Long.MAX_VALUE;
    };
  }

  private void rest() {
    step = new Step.Resting(nowMillis() + params.gossipMillis() / 4);
  }

  private boolean isOn() {
    return isOn(session.pair());
  }

  private static boolean isOn(Pair pair) {
    return pair.isInDispute() && pair.partner().areBothPresent();
  }

  private long nowMillis() {
    return parts.clock().timerMillis();
  }
}
