package kestrel.node.divergence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.chain.Blockchain;
import kestrel.conformance.explain.DivergenceReport;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Verdict;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.store.api.StateGone;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the interpreter run a block that this node rejects and that an honest member does not. The
 * JIT has changed results before, and then the fault is here. Only backed blocks (F10) come this
 * far, so no faulty author can cause the work.
 */
public final class SecondOpinion {
  private static final Logger log = LoggerFactory.getLogger(SecondOpinion.class);

  private record Given(Hash block, Verdict verdict) {}

  private final Blockchain chain;
  private final Path report;
  private final boolean hasDiffered;

  /** One block is asked about up to three times: when it is rejected, backed and finalized. */
  private @Nullable Given last;

  public SecondOpinion(Blockchain chain, Path evidenceFolder) {
    this.chain = chain;
    report = evidenceFolder.resolve("engines-differ.json").toAbsolutePath();
    hasDiffered = Files.exists(report);
    if (hasDiffered) {
      log.error(
          "ALARM: this node once stopped because its compiled program and its interpreter differed"
              + " on a block. Check the machine's memory, and report {} with the JDK's version."
              + " Then delete it, and restart the node.",
          report);
    }
  }

  /** Whether an earlier process stopped for that, and its report is still there. */
  boolean hasDiffered() {
    return hasDiffered;
  }

  /**
   * Passes over a block that finality has left behind.
   *
   * @param own how compiled code rejected it, if that is still known
   * @throws LocalFault unless the interpreter rejects it too, and in the same way
   */
  public synchronized void confirm(Header header, Verdict.@Nullable Rejected own) {
    Block block = chain.blocks().block(header.hash());
    if (block == null || !chain.store().hasState(header.parentHash())) {
      return;
    }
    try {
      Key author = chain.blocks().authorOf(header);
      if (last == null || !last.block.equals(header.hash())) {
        last = new Given(header.hash(), chain.importer().interpret(block, author));
        log.info("The interpreter finds {} {}", header, describe(last.verdict));
      }
      Verdict other = last.verdict;
      if (other instanceof Verdict.Valid || (own != null && !own.equals(other))) {
        save(block, author);
        throw new LocalFault(
            "ALARM: compiled code found %s %s, but the interpreter finds it %s. The fault is in this JVM or this machine, so the block is not judged. See %s"
                .formatted(
                    header, own == null ? "invalid" : describe(own), describe(other), report));
      }
    } catch (StateGone _) {
      log.debug("Finality has passed {}, which needs no second opinion", header);
    }
  }

  private void save(Block block, Key author) {
    try {
      new DivergenceReport(
              chain.importer().witness(block, author), chain.importer().trace(block, author))
          .writeDisputed(report);
    } catch (IOException | RuntimeException e) {
      log.error("Could not write {}", report, e);
    }
  }

  private static String describe(Verdict verdict) {
    return verdict instanceof Verdict.Rejected rejected
        ? "invalid by " + rejected.explanation()
        : "valid";
  }
}
