package kestrel.execution;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.execution.speculation.SpeculatedTransaction;
import kestrel.execution.speculation.SpeculationPipeline;
import kestrel.protocol.block.Transaction;

/** Hands the builder its candidates, drawing another batch only when the last has run out. */
final class CandidateRuns implements Iterator<SpeculatedTransaction>, AutoCloseable {
  private final Supplier<List<Transaction>> candidates;
  private final Function<List<Transaction>, SpeculationPipeline> start;
  private SpeculationPipeline batch;

  CandidateRuns(
      Supplier<List<Transaction>> candidates,
      Function<List<Transaction>, SpeculationPipeline> start) {
    this.candidates = candidates;
    this.start = start;
    batch = start.apply(List.of());
  }

  @Override
  public boolean hasNext() {
    if (!batch.hasNext()) {
      batch.close();
      batch = start.apply(candidates.get());
    }
    return batch.hasNext();
  }

  @Override
  public SpeculatedTransaction next() {
    return batch.next();
  }

  @Override
  public void close() {
    batch.close();
  }
}
