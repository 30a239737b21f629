package kestrel.node.pair;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.chain.Blockchain;
import kestrel.conformance.explain.DivergenceReport;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.execution.BuildResult;
import kestrel.execution.Verdict;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.pair.link.SignerLink;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.store.api.StateGone;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out what a node behind a signer asks for, and tells the operator how the pair stands. */
public final class PairService {
  private static final Logger log = LoggerFactory.getLogger(PairService.class);

  /** In one process. Someone may send a disputed transaction in every slot. */
  private static final int MAX_REPORTS = 8;

  private static final int NAMED_AT_ONCE = 8;

  private final SignerLink link;
  private final Blockchain chain;
  private final TransactionPool pool;
  private final Path evidenceFolder;
  private final Clock clock;
  private final Threads threads;
  private final Consumer<Event> events;
  private final AtomicLong disputes = new AtomicLong();
  private int reports;
  private volatile SignerLink.Reach reach;
  private volatile List<String> lastBarred = List.of();
  private volatile @Nullable String lastReport;

  public PairService(
      SignerLink link,
      Blockchain chain,
      TransactionPool pool,
      Path data,
      Clock clock,
      Threads threads,
      Consumer<Event> events) {
    this.link = link;
    this.chain = chain;
    this.pool = pool;
    this.evidenceFolder = data.resolve("evidence").toAbsolutePath();
    this.clock = clock;
    this.threads = threads;
    this.events = events;
    this.reach = link.reach();
  }

  public void start() {
    link.start(events, this::note);
  }

  public void carryOut(Effect.ForPair effect) {
    switch (effect) {
      case Effect.TellSigner message -> link.send(message);
      case Effect.TryDraft draft -> answer(NodeThread.IMPORT, () -> judge(draft));
      case Effect.ShowPartner show ->
          threads
              .executor(NodeThread.SERVE)
              .execute(() -> show.answerFrom(chain.blocks()).ifPresent(link::send));
      case Effect.CheckBackers check -> answer(NodeThread.VERIFY, check::run);
      case Effect.CheckShown check -> answer(NodeThread.VERIFY, check::run);
      case Effect.ListPool asked -> answer(NodeThread.TRIALS, () -> list(asked));
      case Effect.FindBacklog asked ->
          answer(NodeThread.TRIALS, () -> asked.answerFrom(chain.blocks()::finalizedAt));
      case Effect.ComputeRoots asked -> answer(NodeThread.TRIALS, () -> roots(asked));
      case Effect.Barred(List<Hash> transactions) -> {
        lastBarred = transactions.stream().limit(NAMED_AT_ONCE).map(Hash::toString).toList();
        log.warn(
            "The pair disagrees on {} more transactions, which are left out: {}",
            transactions.size(),
            lastBarred);
      }
      case Effect.Dispute dispute when reports < MAX_REPORTS -> {
        reports++;
        threads.executor(NodeThread.DISPUTES).execute(() -> writeReport(dispute));
      }
      case Effect.Dispute _ -> {}
    }
  }

  public PairReport report() {
    SignerLink.Reach now = reach;
    Pair pair = now.pair();
    Partner partner = pair == null ? Partner.NONE : pair.partner();
    return new PairReport(
        now.trouble(),
        partner.areBothPresent() || partner == Partner.ALONE,
        partner != Partner.NONE && partner != Partner.PRESENT,
        partner == Partner.SAME_CLIENT,
        pair != null && pair.drafts(),
        pair != null && pair.isInDispute() ? pair.dispute() : null,
        disputes.get(),
        lastBarred,
        lastReport);
  }

  private void note(SignerLink.Reach now) {
    Pair before = reach.pair();
    reach = now;
    if (!(now.pair() instanceof Pair pair)) {
      log.warn("Nothing is signed, because the signer cannot be reached: {}", now.trouble());
      return;
    }
    if (before == null || before.partner() != pair.partner()) {
      switch (pair.partner()) {
        case NONE -> log.info("The signer is connected");
        case PRESENT -> log.info("Both nodes of the pair are present");
        case SAME_CLIENT -> log.warn("Both nodes are present, but they run the same client");
        case ABSENT -> log.warn("The partner is absent, so the signer signs on this node's word");
        case ALONE -> log.warn("This node is absent, so the signer signs on its partner's word");
      }
    }
    if (pair.isInDispute() && (before == null || !before.dispute().equals(pair.dispute()))) {
      disputes.incrementAndGet();
      log.error("ALARM: one client has a bug, since {}", pair.dispute());
    }
  }

  private void answer(NodeThread thread, Supplier<Event> work) {
    threads.executor(thread).execute(() -> events.accept(work.get()));
  }

  private Event judge(Effect.TryDraft asked) {
    Hash id = asked.draft().hash();
    try {
      return new Event.DraftTried(
          id,
          chain.importer().judge(asked.draft(), asked.author()) instanceof Verdict.Rejected rejected
              ? new Reply.Refusal(id, rejected.explanation())
              : Reply.CONSENT);
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
      return new Event.DraftTried(id, Reply.Wait.BETTER);
    }
  }

  /** A list that was made while the pool moved is for no head. */
  private Event list(Effect.ListPool asked) {
    Header head = pool.head();
    SequencedMap<Transaction, Key> offered = pool.offered(asked.count(), asked.except());
    return new Event.PoolListed(pool.head().equals(head) ? head.hash() : Hash.ZERO, offered);
  }

  private Event roots(Effect.ComputeRoots asked) {
    long deadlineMillis = clock.timerMillis() + chain.store().genesis().params().gossipMillis();
    List<Hash> roots = new ArrayList<>();
    try {
      for (Body body : asked.bodies()) {
        if (roots.size() > 1 && clock.timerMillis() > deadlineMillis) {
          break;
        }
        BuildResult built =
            chain
                .importer()
                .build(asked.parent(), asked.slot(), 0, asked.author(), body.transactions());
        roots.add(
            built instanceof BuildResult.Draft draft ? draft.header().stateRoot() : Hash.ZERO);
      }
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
    }
    return new Event.RootsComputed(asked, roots);
  }

  private void writeReport(Effect.Dispute dispute) {
    Header header = dispute.header();
    Path file = evidenceFolder.resolve("dispute-" + header.hash().brief() + ".json");
    try {
      Body body =
          dispute.draftBody() != null ? dispute.draftBody() : chain.blocks().body(header.hash());
      if (body != null) {
        Block block = new Block(header, body);
        Key author = chain.blocks().authorOf(header);
        new DivergenceReport(
                chain.importer().witness(block, author), chain.importer().trace(block, author))
            .writeDisputed(file);
        lastReport = file.toString();
        log.error(
            "To find the cause, run: kestrel explain {} --against 'OTHER-CLIENT conform'", file);
      }
    } catch (IOException | StateGone e) {
      log.warn("Could not write the report of a dispute to {}: {}", file, e.toString());
    }
  }
}
