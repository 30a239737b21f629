package kestrel.execution;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import kestrel.codec.Transaction;

/** Hands the builder its candidates, drawing another batch only when the last has run out. */
final class CandidateTrials implements Iterator<Trial>, AutoCloseable {
  private final Candidates candidates;
  private final Function<List<Transaction>, RunAhead> start;
  private RunAhead batch;

  CandidateTrials(
      Candidates candidates, List<Transaction> first, Function<List<Transaction>, RunAhead> start) {
    this.candidates = candidates;
    this.start = start;
    batch = start.apply(first);
  }

  @Override
  public boolean hasNext() {
    if (!batch.hasNext()) {
      batch.close();
      batch = start.apply(candidates.nextBatch());
    }
    return batch.hasNext();
  }

  @Override
  public Trial next() {
    return batch.next();
  }

  @Override
  public void close() {
    batch.close();
  }
}
