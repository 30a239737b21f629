package lab.diff;

import java.util.ArrayList;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.ProgramEvent;
import tools.jackson.databind.JsonNode;

/** Counts what became of a block and its candidates, from the receipts and not from the plan. */
record Tally(Coverage coverage) {
  private static final List<String> OUTCOMES = List.of("succeeded", "failed", "aborted");

  static String outcome(JsonNode receipt) {
    return OUTCOMES.get(receipt.path("outcome").asInt());
  }

  void count(Built built) {
    coverage.count(Coverage.BLOCKS);
    coverage.add(Coverage.TRANSACTIONS, built.block().body().size());
    if (built.block().header().announcement() != null) {
      coverage.count("executed: set changes");
    }
  }

  /** Returns the sender of each candidate that was included. */
  List<Key> count(List<Offer.Candidate> candidates, Built built) {
    List<Transaction> included = built.block().body().transactions();
    List<Key> senders = new ArrayList<>();
    int next = 0;
    for (Offer.Candidate candidate : candidates) {
      if (next < included.size() && included.get(next).equals(candidate.transaction())) {
        countIncluded(candidate, built.result().path("receipts").path(next++));
        if (candidate.sender() != null) {
          senders.add(candidate.sender());
        }
      } else {
        coverage.count("candidate: " + candidate.label() + ", left out");
      }
    }
    return senders;
  }

  private void countIncluded(Offer.Candidate candidate, JsonNode receipt) {
    String outcome = outcome(receipt);
    coverage.count("outcome: " + outcome);
    coverage.count("candidate: " + candidate.label() + ", " + outcome);
    if (candidate.call() != null) {
      coverage.count("call: " + candidate.call().getClass().getSimpleName() + ", " + outcome);
    }
    if (outcome.equals(OUTCOMES.getFirst())) {
      ProgramEvent.kindsIn(Json.bytes(receipt.path("output")))
          .forEach(kind -> coverage.count("event: " + kind));
    }
  }
}
