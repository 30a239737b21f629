package kestrel.node.divergence;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import kestrel.chain.Blockchain;
import kestrel.chain.ImportResult;
import kestrel.conformance.Json;
import kestrel.conformance.explain.DivergenceReport;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.StoredChain;
import kestrel.execution.Verdict;
import kestrel.files.DurableFiles;
import kestrel.files.Existence;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.vote.Equivocation;
import kestrel.protocol.vote.ValidJustification;
import kestrel.store.api.StateGone;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** What the node does when it and other validators cannot both be right (D1 to D4). */
public final class DivergenceService {
  private static final Logger log = LoggerFactory.getLogger(DivergenceService.class);

  private final Blockchain chain;
  private final Path evidenceFolder;
  private final Threads threads;
  private final SecondOpinion secondOpinion;
  private volatile @Nullable Header suspected;
  private volatile Divergence.@Nullable Summary summary;
  private volatile @Nullable String conflict;
  private volatile boolean isConflictAtStake;
  private volatile @Nullable Divergence proof;
  private volatile @Nullable Header rechecked;
  private boolean hasDivergedAnew;

  public DivergenceService(Blockchain chain, Path data, Threads threads) {
    this.threads = threads;
    this.chain = chain;
    this.evidenceFolder = data.resolve("evidence");
    secondOpinion = new SecondOpinion(chain, evidenceFolder);
    if (hasSavedAConflict()) {
      isConflictAtStake = wasSavedAsAtStake();
      reportConflict();
    }
  }

  public SecondOpinion secondOpinion() {
    return secondOpinion;
  }

  /** D4: the file that proves conflicting finality. */
  public @Nullable String conflict() {
    return conflict;
  }

  /** Whether its signers had something to lose. Those who have left can sign one at no cost. */
  public boolean isConflictAtStake() {
    return isConflictAtStake;
  }

  /** D2's alarm lasts until finality has gone past the block by another way. */
  public boolean isAlarmed() {
    Header block = suspected;
    return secondOpinion.hasDiffered()
        || (block != null && block.number() > chain.store().finalized().number());
  }

  public Divergence.@Nullable Summary summary() {
    return summary;
  }

  /** What the node's peers may ask for. */
  public StoredChain served() {
    return new ServedChain(chain.blocks(), () -> proof);
  }

  public void raise(Effect.Alarm alarm) {
    suspected = alarm.rejected();
    log.error(
        "ALARM: {} validators vote for {}, which this node rejects. One client has a bug, and"
            + " finality may stall. This node carries on with its own chain.",
        alarm.members(),
        alarm.rejected());
    threads
        .executor(NodeThread.CONFIRM)
        .execute(() -> secondOpinion.confirm(alarm.rejected(), null));
  }

  /** It runs the program, so it is not for the thread that signs. */
  public void record(Effect.Diverged diverged) {
    threads.executor(NodeThread.IMPORT).execute(() -> confirm(diverged));
  }

  public void record(Effect.DivergedOnHeader diverged) {
    threads.executor(NodeThread.IMPORT).execute(() -> confirm(diverged));
  }

  public void record(Effect.DivergedOnBody diverged) {
    threads.executor(NodeThread.IMPORT).execute(() -> confirm(diverged));
  }

  private void confirm(Effect.DivergedOnBody diverged) {
    Block block = diverged.malformed();
    Divergence found =
        new Divergence(
            block.header(),
            Divergence.BODY,
            null,
            diverged.justification(),
            diverged.signedBySetId(),
            block.body());
    saveProof(found, diverged.chain());
    reportBody(found, block.body());
  }

  private void confirm(Effect.DivergedOnHeader diverged) {
    Divergence found =
        new Divergence(
            diverged.failed(),
            Divergence.HEADER,
            null,
            diverged.justification(),
            diverged.signedBySetId(),
            null);
    chain.store().blocks().put(diverged.parent());
    saveProof(found, diverged.chain());
    reportHeader(found);
  }

  private void confirm(Effect.Diverged diverged) {
    Verdict.Rejected verdict = rejectionOf(diverged.rejected());
    if (verdict == null) {
      secondOpinion.confirm(diverged.rejected(), null);
      throw new LocalFault(diverged.rejected() + " was rejected, but is valid now");
    }
    Divergence found =
        new Divergence(
            diverged.rejected(),
            verdict.rule().toString(),
            verdict.root(),
            diverged.justification(),
            diverged.signedBySetId(),
            null);
    // The next start needs the block, which may still be in the disk thread's queue.
    chain.store().blocks().put(requireNonNull(chain.blocks().block(diverged.rejected().hash())));
    saveProof(found, diverged.chain());
    report(found);
  }

  private synchronized void saveProof(Divergence found, List<Header> toTarget) {
    hasDivergedAnew = true;
    toTarget.forEach(chain.store().blocks()::put);
    chain.store().saveDivergence(found.encode());
    proof = found;
  }

  /** D3, at start: tries the block again, and says whether the node must import nothing. */
  public boolean stillDiverged() {
    Divergence earlier = Divergence.savedIn(chain.store());
    if (earlier == null) {
      return false;
    }
    proof = earlier;
    Header rejected = earlier.rejected();
    if (canTryAgain(earlier)) {
      if (reportIfRejected(earlier)) {
        return true;
      }
      resume(rejected);
      return false;
    }
    Path file = reportFile(rejected).toAbsolutePath();
    summary = earlier.summary(Files.exists(file) ? file : null);
    WitnessVerdict verdict = WitnessVerdict.of(rejected, file, chain.importer());
    switch (verdict) {
      case VALID -> resume(rejected);
      case READS_MORE -> beginRecheck(rejected);
      case NO_SIGN_OF_A_MEND -> reportLost(earlier);
    }
    return verdict == WitnessVerdict.NO_SIGN_OF_A_MEND;
  }

  private void beginRecheck(Header rejected) {
    rechecked = rejected;
    log.warn(
        "The database has lost {}, on which this node diverged, and executing it now reads more"
            + " than its report holds. The node fetches the chain again, and signs nothing until"
            + " it has found that block valid.",
        rejected);
  }

  /** D3: whether it fetches a rejected block again, and must sign nothing meanwhile. */
  public boolean isRechecking() {
    return rechecked != null;
  }

  /** True just once: when the block has become final here, or the node has diverged anew. */
  public boolean endRecheckIfDecided() {
    if (!(rechecked instanceof Header block)) {
      return false;
    }
    // The lock keeps the record of a new divergence from being deleted.
    synchronized (this) {
      if (!hasDivergedAnew) {
        if (!block.hash().equals(chain.store().blocks().finalizedHash(block.number()))) {
          return false;
        }
        resume(block);
      }
    }
    rechecked = null;
    return true;
  }

  private void resume(Header rejected) {
    log.warn("{}, on which this node diverged, is valid now. Resuming.", rejected);
    chain.store().clearDivergence();
    proof = null;
    summary = null;
  }

  private boolean reportIfRejected(Divergence earlier) {
    boolean isOfHeader = earlier.rule().equals(Divergence.HEADER);
    if (isOfHeader && faultOf(earlier.rejected()) != null) {
      reportHeader(earlier);
      return true;
    }
    if (earlier.body() instanceof Body body && body.isMalformed()) {
      reportBody(earlier, body);
      return true;
    }
    if (!isOfHeader && earlier.body() == null && rejectionOf(earlier.rejected()) != null) {
      report(earlier);
      return true;
    }
    return false;
  }

  /** The database may since have lost writes, and with them the blocks that lead to it. */
  private boolean canTryAgain(Divergence earlier) {
    Header header = earlier.rejected();
    return switch (earlier.rule()) {
      case Divergence.BODY -> true;
      case Divergence.HEADER -> chain.store().blocks().header(header.parentHash()) != null;
      default -> unexecutedUpTo(header) != null;
    };
  }

  private void reportLost(Divergence earlier) {
    log.error(
        "DIVERGED: a quorum finalized {}, which this node rejected by rule {}. The database has"
            + " since lost that block, so it cannot be tried again. Once the cause is mended, stop"
            + " the node, delete the file `divergence` in its chain folder, and start it.",
        earlier.rejected(),
        earlier.rule());
  }

  /** One file for each offender, so that a validator cannot fill the disk by offending again. */
  public void keep(Equivocation evidence) {
    threads.executor(NodeThread.FILES).execute(() -> write(evidence));
  }

  private void write(Equivocation evidence) {
    Path file = evidenceFolder.resolve(evidence.offender() + ".json");
    if (Files.exists(file)) {
      return;
    }
    String json =
        switch (evidence) {
          case Equivocation.DoubleVote(var first, var second) -> pair("votes", first, second);
          case Equivocation.DoubleBlock(_, var first, var second) -> pair("headers", first, second);
        };
    log.warn("Validator {} signed twice. The proof is in {}", evidence.offender().brief(), file);
    save(file, json);
  }

  /**
   * D4. A proof gives way only to a graver one, and the alarm lasts for as long as its file is
   * there.
   */
  public synchronized void keepConflict(ValidJustification rival) {
    boolean isAtStake = isAtStake(rival.setId());
    if (conflict != null && (isConflictAtStake || !isAtStake)) {
      return;
    }
    BlockId target = rival.justification().target();
    Header finalized = chain.store().finalized();
    Hash own = chain.store().blocks().finalizedHash(target.number());
    ObjectNode json = Json.object().put("set_id", rival.setId());
    json.put("number", target.number()).put("hash", target.hash().toString());
    json.put("justification", Hex.encode(rival.justification().encode()));
    json.put("own_hash", own == null ? null : own.toString());
    json.put("own_finalized", Hex.encode(finalized.encode()));
    save(conflictFile(), Json.pretty(json.put("at_stake", isAtStake)));
    isConflictAtStake = isAtStake;
    reportConflict();
  }

  /** The set is still seated, or its stake is still locked (X12). */
  private boolean isAtStake(long setId) {
    Header finalized = chain.store().finalized();
    try {
      return !(chain.store().blocks().endOfSet(setId) instanceof Header end)
          || chain
              .stakeRules(finalized)
              .filter(rules -> rules.lockEnd(end.slot()) > finalized.slot())
              .isPresent();
    } catch (StateGone finalityHasLeapt) {
      return isAtStake(setId);
    }
  }

  private boolean hasSavedAConflict() {
    try {
      return Existence.isThere(conflictFile());
    } catch (IOException e) {
      throw new LocalFault("cannot look for " + conflictFile() + ": " + e, e);
    }
  }

  private boolean wasSavedAsAtStake() {
    try {
      return Json.parse(Files.readString(conflictFile())).path("at_stake").asBoolean(false);
    } catch (IOException | JacksonException unreadable) {
      return true;
    }
  }

  private Path conflictFile() {
    return evidenceFolder.resolve("conflicting-finality.json").toAbsolutePath();
  }

  private void reportConflict() {
    conflict = conflictFile().toString();
    log.error(
        "ALARM: a quorum has finalized a block that is not on this node's finalized chain, so over"
            + " a third of its validators are faulty. The proof is in {}. Rely on no answer until"
            + " you know which chain the network keeps.",
        conflict);
  }

  private static void save(Path file, String json) {
    try {
      DurableFiles.write(file, json);
    } catch (IOException e) {
      log.warn("Could not write {}, which was to hold {}", file, json, e);
    }
  }

  private static String pair(String field, Encodable first, Encodable second) {
    return "{\"%s\": [\"%s\", \"%s\"]}\n"
        .formatted(field, Hex.encode(first.encode()), Hex.encode(second.encode()));
  }

  /** The block, after any ancestors whose state a crash has lost. Null if one of them is lost. */
  private @Nullable Deque<Block> unexecutedUpTo(Header header) {
    Deque<Block> blocks = new ArrayDeque<>();
    for (Hash hash = header.hash(); !chain.store().hasState(hash); ) {
      Block block = chain.blocks().block(hash);
      if (block == null) {
        return null;
      }
      blocks.addFirst(block);
      hash = block.header().parentHash();
    }
    return blocks;
  }

  private Verdict.@Nullable Rejected rejectionOf(Header header) {
    for (Block block :
        requireNonNull(unexecutedUpTo(header), "a block of the divergence is lost")) {
      ImportResult result = chain.importer().importBlock(block);
      if (!(result instanceof ImportResult.Executed(Verdict verdict, _))) {
        throw new LocalFault(block.header() + " cannot be executed again: " + result);
      }
      if (verdict instanceof Verdict.Rejected rejected) {
        secondOpinion.confirm(block.header(), rejected);
        return rejected;
      }
    }
    return null;
  }

  /** B3. No change block lies between F and this header, so the current set authors it. */
  private @Nullable BlockFault faultOf(Header header) {
    return AuthorSchedule.faultOf(
        chain.store().genesis(), chain.checkpoint().set(), parentOf(header), header);
  }

  private Header parentOf(Header header) {
    return requireNonNull(
        chain.store().blocks().header(header.parentHash()), "a block of the divergence is lost");
  }

  private void reportHeader(Divergence found) {
    Header header = found.rejected();
    String fault = String.valueOf(faultOf(header));
    reportUnexecuted(found, "its header does not pass", fault, "parent", parentOf(header));
  }

  private void reportBody(Divergence found, Body body) {
    reportUnexecuted(found, "its body does not decode", BlockFault.FORM.toString(), "body", body);
  }

  /** There is no execution to explain, so the report holds the bytes at fault and the proof. */
  private void reportUnexecuted(
      Divergence found, String why, String fault, String field, Encodable evidence) {
    Header header = found.rejected();
    ObjectNode json = Json.object().put("hash", header.hash().toString());
    json.put("number", header.number()).put("rule", found.rule()).put("fault", fault);
    json.put("header", Hex.encode(header.encode()));
    json.put(field, Hex.encode(evidence.encode())).put("set_id", found.setId());
    json.put("justification", Hex.encode(found.justification().encode()));
    Path file = reportFile(header).toAbsolutePath();
    save(file, Json.pretty(json));
    summary = found.summary(Files.exists(file) ? file : null);
    log.error(
        "DIVERGED: a quorum finalized {}, but {}: {}. This node imports and signs nothing more,"
            + " and answers for its finalized chain. The proof is in {}",
        header,
        why,
        fault,
        file);
  }

  private Path reportFile(Header header) {
    return evidenceFolder.resolve("divergence-" + header.hash().brief() + ".json");
  }

  private void report(Divergence found) {
    Path file = writeReport(found);
    summary = found.summary(file);
    log.error(
        "DIVERGED: a quorum finalized {} with root {}, but this node rejects it by rule {} and"
            + " computed {}. It imports and signs nothing more, and answers for its finalized chain.",
        found.rejected(),
        found.rejected().stateRoot(),
        found.rule(),
        found.computedRoot() == null ? "no root" : found.computedRoot());
    if (file != null) {
      log.error(
          "To find the cause, run: kestrel explain {} --against 'OTHER-CLIENT conform'", file);
    }
  }

  /** The node has stopped whether or not this succeeds, and the next start tries it again. */
  private @Nullable Path writeReport(Divergence found) {
    Header header = found.rejected();
    Path file = reportFile(header);
    try {
      if (!Files.exists(file)) {
        Block block = requireNonNull(chain.blocks().block(header.hash()));
        Key author = chain.blocks().authorOf(header);
        new DivergenceReport(
                chain.importer().witness(block, author), chain.importer().trace(block, author))
            .writeJustified(file, found.justification(), found.setId());
      }
      return file.toAbsolutePath();
    } catch (IOException | RuntimeException e) {
      log.error("Could not write the divergence report to {}", file, e);
      return null;
    }
  }
}
