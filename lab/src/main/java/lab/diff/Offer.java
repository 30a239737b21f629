package lab.diff;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.ledger.Sender;
import org.jspecify.annotations.Nullable;

/**
 * The candidates for one block, being drawn up. Each has a label that its fate is counted under.
 */
final class Offer {
  /** A report has no sender and no call. */
  record Candidate(
      String label, @Nullable Key sender, @Nullable Call call, Transaction transaction) {}

  /** Fewer are signed faster than they can be handed to other threads. */
  private static final int WORTH_PARALLEL = 32;

  private final Hash genesis;
  private final Branch branch;
  private final Map<Key, Integer> offered = new HashMap<>();
  private final List<Supplier<Candidate>> entries = new ArrayList<>();

  Offer(Hash genesis, Branch branch) {
    this.genesis = genesis;
    this.branch = branch;
  }

  Branch branch() {
    return branch;
  }

  int size() {
    return entries.size();
  }

  Offer add(String label, Sender sender, Call call) {
    return add(label, sender, call, sender::sign);
  }

  /** Adds a transaction that should be admitted, so that the sender's next follows it. */
  Offer add(String label, Sender sender, Call call, Function<Draft, Transaction> finish) {
    addDoomed(label, sender, call, finish);
    offered.merge(sender.key(), 1, Integer::sum);
    return this;
  }

  /** Adds one that should be refused, so that the sender's next takes the same nonce. */
  Offer addDoomed(String label, Sender sender, Call call, Function<Draft, Transaction> finish) {
    long nonce = branch.nonce(sender.key()) + (long) offered.getOrDefault(sender.key(), 0);
    Draft draft = new Draft(genesis, nonce, call);
    entries.add(() -> new Candidate(label, sender.key(), call, finish.apply(draft)));
    return this;
  }

  Offer addReport(String label, Transaction report) {
    entries.add(() -> new Candidate(label, null, null, report));
    return this;
  }

  List<Candidate> sign() {
    return (size() < WORTH_PARALLEL ? entries.stream() : entries.parallelStream())
        .map(Supplier::get)
        .toList();
  }
}
