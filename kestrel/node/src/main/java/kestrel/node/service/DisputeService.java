package kestrel.node.service;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import kestrel.chain.Blockchain;
import kestrel.conformance.explain.DivergenceReport;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.Event.DraftTried.Outcome;
import kestrel.execution.Verdict;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.store.api.StateGone;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the partner's drafts, and reports what the two nodes of a pair disagree on (G3, G4). */
public final class DisputeService {
  private static final Logger log = LoggerFactory.getLogger(DisputeService.class);

  /** Finality goes on past a dispute in seconds, and a monitor must have time to see the alarm. */
  private static final int ALARM_BLOCKS = 100;

  /** In one process. Someone may send a disputed transaction in every slot. */
  private static final int MAX_REPORTS = 8;

  /** The latest dispute. {@code report} is the latest file that was written. */
  public record LastDispute(
      String hash, long number, List<String> transactions, @Nullable String report) {}

  private final Blockchain chain;
  private final Path evidenceFolder;
  private final Executor importing;
  private final Executor reporting;
  private final Consumer<Event> events;
  private final AtomicLong count = new AtomicLong();
  private volatile Effect.@Nullable Dispute last;
  private volatile @Nullable Path lastReport;

  public DisputeService(Blockchain chain, Path data, Threads threads, Consumer<Event> events) {
    this.chain = chain;
    this.evidenceFolder = data.resolve("evidence").toAbsolutePath();
    this.importing = threads.executor(NodeThread.IMPORT);
    this.reporting = threads.executor(NodeThread.DISPUTES);
    this.events = events;
  }

  public void tryDraft(Block draft) {
    importing.execute(() -> events.accept(new Event.DraftTried(judge(draft))));
  }

  public void takePrints(Effect.TakePrints asked) {
    importing.execute(() -> events.accept(prints(asked)));
  }

  public void raise(Effect.Dispute dispute) {
    last = dispute;
    log.error(
        "ALARM: this node accepts {} {}, and its partner rejects it. One client has a bug. {}",
        dispute.draftBody() == null ? "the block" : "its draft",
        dispute.header(),
        dispute.transactions().isEmpty()
            ? "No transaction is seen to differ."
            : "The first transaction that differs, and is now left out: "
                + dispute.transactions().getFirst());
    if (count.incrementAndGet() <= MAX_REPORTS) {
      reporting.execute(() -> writeReport(dispute));
    }
  }

  public long count() {
    return count.get();
  }

  public boolean isAlarmed() {
    return last instanceof Effect.Dispute(Header header, _, _)
        && chain.store().finalized().number() < header.number() + ALARM_BLOCKS;
  }

  public @Nullable LastDispute last() {
    if (!(last instanceof Effect.Dispute(Header header, _, List<Hash> transactions))) {
      return null;
    }
    Path report = lastReport;
    return new LastDispute(
        header.hash().toString(),
        header.number(),
        transactions.stream().map(Hash::toString).toList(),
        report == null ? null : report.toString());
  }

  private Outcome judge(Block draft) {
    try {
      Key author = chain.blocks().authorOf(draft.header());
      if (chain.importer().judge(draft, author) instanceof Verdict.Rejected rejected) {
        log.warn(
            "Rejected the partner's draft {} by rule {}: {}",
            draft.header(),
            rejected.rule(),
            rejected.detail());
        return Outcome.REJECTED;
      }
      return Outcome.VALID;
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
      return Outcome.ORPHANED;
    }
  }

  private Event prints(Effect.TakePrints asked) {
    try {
      if (blockOf(asked.header(), asked.draftBody()) instanceof Block block) {
        return new Event.Printed(
            asked,
            block.body().transactions().stream().map(Transaction::hash).toList(),
            chain.importer().prints(block, chain.blocks().authorOf(block.header())));
      }
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
    }
    return new Event.Printed(asked, List.of(), List.of());
  }

  private void writeReport(Effect.Dispute dispute) {
    Path file = evidenceFolder.resolve("dispute-" + dispute.header().hash().brief() + ".json");
    try {
      if (blockOf(dispute.header(), dispute.draftBody()) instanceof Block block) {
        Key author = chain.blocks().authorOf(block.header());
        new DivergenceReport(
                chain.importer().witness(block, author), chain.importer().trace(block, author))
            .writeDisputed(file, dispute.transactions());
        lastReport = file;
        log.error(
            "To find the cause, run: kestrel explain {} --against 'OTHER-CLIENT conform'", file);
      }
    } catch (IOException | StateGone e) {
      log.warn("Could not write the report of a dispute to {}: {}", file, e.toString());
    }
  }

  private @Nullable Block blockOf(Header header, @Nullable Body draftBody) {
    return draftBody == null ? chain.blocks().block(header.hash()) : new Block(header, draftBody);
  }
}
