package kestrel.chain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.execution.Authorship;
import kestrel.execution.BlockExecutor;
import kestrel.execution.BuildResult;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Receipt;
import kestrel.execution.Rule;
import kestrel.execution.Validity;
import kestrel.execution.Verdict;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.Substitutes;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.Witness;
import kestrel.protocol.wire.Wants;
import kestrel.sandbox.Entry;
import kestrel.store.api.UnknownState;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/**
 * Builds a past block again as if its parent had enacted another program, and then an empty block
 * on that, which sees whatever the first migrated. Nothing is stored, and no cache is shared.
 *
 * <p>The program runs as a substitute (X2.2). Storing it would give the parent another hash, and
 * wallets sign over that.
 */
public final class UpgradeRehearsal {
  /** A witness does not prove its seal (X8). */
  private static final Signature NO_SEAL = Signature.fromBytes(new byte[Signature.BYTES]);

  private static final ExecutionOptions ONE_THREAD = new ExecutionOptions(1, true);

  private final BlockExecutor executor;
  private final Hash replaces;
  private final Header genesis;
  private final Key author;
  private final List<Witness> witnesses = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private final Map<String, Integer> changes = new TreeMap<>();
  private final List<Key> payers = new ArrayList<>();
  private final List<Key> spoiled = new ArrayList<>();

  /** The code must be a valid program. */
  public UpgradeRehearsal(Blockchain chain, Block block, byte[] code) {
    Header header = block.header();
    Header parent = chain.blocks().header(header.parentHash());
    if (parent == null) {
      throw new UnknownState(header.parentHash());
    }
    genesis = chain.store().genesis();
    author = chain.blocks().authorOf(header);
    State state = chain.store().state(parent.hash());
    BlockContext context = new BlockContext(genesis, parent, state);
    BlockExecutor running = new BlockExecutor(ONE_THREAD, chain.importer().substitutes());
    Verdict real = running.executeQuickly(context, block, author).verdict();

    replaces = requireNonNull(state.valueHash(ProgramCache.CODE));
    executor = new BlockExecutor(ONE_THREAD, Substitutes.everywhere(replaces, code));
    BuildResult.Draft first =
        build(
            context,
            new Authorship(header.slot(), header.rank(), author, header.draw()),
            block.body().transactions());
    if (first != null) {
      Map<Transaction, Receipt.Outcome> before = outcomes(block, real);
      compare(before, first);
      List<Validity> answers = executor.validate(context, first.body().transactions());
      askAsAPoolWould(context, answers);
      countPayments(before, first, answers);
      build(
          new BlockContext(genesis, first.header().seal(NO_SEAL), first.state()),
          new Authorship(header.slot() + 1, 0, author, null),
          List.of());
    }
  }

  /** For another client to execute. */
  public List<Witness> witnesses() {
    return witnesses;
  }

  /** The hash of the stored program, for which the witnesses need the substitute. */
  public Hash replaces() {
    return replaces;
  }

  /** The sender of each transaction, reports aside, that a pool would take and that succeeds. */
  public List<Key> payers() {
    return payers;
  }

  /** The same, of each that fails only under the new program. */
  public List<Key> spoiled() {
    return spoiled;
  }

  /** What could stop the chain, or aborts where the running program did not. */
  public List<String> faults() {
    return faults;
  }

  /** What an upgrade may well mean to do, such as refusing a fee that has become too small. */
  public List<String> changes() {
    return changes.entrySet().stream().map(each -> each.getValue() + " " + each.getKey()).toList();
  }

  private BuildResult.@Nullable Draft build(
      BlockContext context, Authorship turn, List<Transaction> transactions) {
    return switch (executor.build(context, turn, Candidates.of(transactions), () -> false)) {
      case BuildResult.NoBlock(Verdict.Rejected cause) -> {
        faults.add(
            "the new program allows no %s block, by rule %s: %s"
                .formatted(witnesses.isEmpty() ? "first" : "second", cause.rule(), cause.detail()));
        yield null;
      }
      case BuildResult.Draft draft -> {
        Block block = new Block(draft.header().seal(NO_SEAL), draft.body());
        witnesses.add(executor.witness(context, block, author));
        yield draft;
      }
    };
  }

  private static Map<Transaction, Receipt.Outcome> outcomes(Block block, Verdict real) {
    Map<Transaction, Receipt.Outcome> before = new HashMap<>();
    if (real instanceof Verdict.Valid valid) {
      for (int i = 0; i < block.body().size(); i++) {
        before.put(block.body().transactions().get(i), valid.receipts().get(i).outcome());
      }
    }
    return before;
  }

  private void compare(Map<Transaction, Receipt.Outcome> before, BuildResult.Draft draft) {
    for (int i = 0; i < draft.body().size(); i++) {
      Transaction transaction = draft.body().transactions().get(i);
      Receipt.Outcome now = draft.verdict().receipts().get(i).outcome();
      if (now == Receipt.Outcome.ABORTED && now != before.get(transaction)) {
        faults.add("transaction " + transaction.hash() + " now aborts");
      } else if (now != before.get(transaction)) {
        changes.merge(
            now == Receipt.Outcome.SUCCEEDED ? "now succeed" : "now fail", 1, Integer::sum);
      }
    }
    for (BuildResult.LeftOut out : draft.leftOut()) {
      changes.merge("left out, by rule " + out.rule() + ": " + out.reason(), 1, Integer::sum);
    }
    if (draft.leftOut().stream()
        .anyMatch(out -> out.rule() == Rule.END || out.reason().equals("aborted"))) {
      faults.add("admit or end aborts on this block's transactions");
    }
  }

  /** Every transaction comes through these two calls (X7), though no block makes them. */
  private void askAsAPoolWould(BlockContext context, List<Validity> answers) {
    if (answers.contains(new Validity.Refused("aborted"))) {
      faults.add("validate aborts on this block's transactions");
      return;
    }
    for (Validity answer : answers) {
      if (answer instanceof Validity.Valid valid) {
        byte[] sender = valid.sender().toBytes();
        long fuel = context.params().admitFuel();
        if (executor.session(context).call(Entry.NONCE, sender, fuel).output().length
            != Long.BYTES) {
          faults.add("nonce gives no answer for " + valid.sender());
        }
        return;
      }
    }
    if (!answers.isEmpty()) {
      faults.add("validate refuses all that this block took, so no pool would hold them");
    }
  }

  private void countPayments(
      Map<Transaction, Receipt.Outcome> before, BuildResult.Draft draft, List<Validity> answers) {
    for (int i = 0; i < answers.size(); i++) {
      if (!(answers.get(i) instanceof Validity.Valid valid) || Wants.isReport(valid.priority())) {
        continue;
      }
      if (draft.verdict().receipts().get(i).outcome() == Receipt.Outcome.SUCCEEDED) {
        payers.add(valid.sender());
      } else if (before.get(draft.body().transactions().get(i)) == Receipt.Outcome.SUCCEEDED) {
        spoiled.add(valid.sender());
      }
    }
  }
}
