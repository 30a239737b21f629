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
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.Witness;
import kestrel.sandbox.Entry;
import kestrel.store.api.UnknownState;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/**
 * Builds a past block again as if its parent had enacted another program, and then an empty block
 * on that, which sees whatever the first migrated. Nothing is stored, and no cache is shared.
 */
public final class UpgradeRehearsal {
  /** A witness does not prove its seal (X8). */
  private static final Signature NO_SEAL = Signature.fromBytes(new byte[Signature.BYTES]);

  private final BlockExecutor executor = new BlockExecutor(new ExecutionOptions(1, true));
  private final Header genesis;
  private final Key author;
  private final List<Witness> witnesses = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private final Map<String, Integer> changes = new TreeMap<>();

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
    Verdict real =
        executor.executeQuickly(new BlockContext(genesis, parent, state), block, author).verdict();

    State upgraded = state.apply(Changes.builder().put(ProgramCache.CODE, code).build());
    BlockContext context = new BlockContext(genesis, withRoot(parent, upgraded.root()), upgraded);
    BuildResult.Draft first =
        build(
            context,
            new Authorship(header.slot(), header.rank(), author, header.draw()),
            block.body().transactions());
    if (first != null) {
      compare(block, real, first);
      askAsAPoolWould(context, first.body().transactions());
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

  private void compare(Block block, Verdict real, BuildResult.Draft draft) {
    Map<Transaction, Receipt.Outcome> before = new HashMap<>();
    if (real instanceof Verdict.Valid valid) {
      for (int i = 0; i < block.body().size(); i++) {
        before.put(block.body().transactions().get(i), valid.receipts().get(i).outcome());
      }
    }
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
  private void askAsAPoolWould(BlockContext context, List<Transaction> taken) {
    List<Validity> answers = executor.validate(context, taken);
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

  /** The header then has another hash, so what was signed over the real one is refused. */
  private static Header withRoot(Header header, Hash root) {
    if (header.number() == 0) {
      return Header.genesis(header.params(), requireNonNull(header.announcement()), root);
    }
    return new UnsealedHeader(
            header.parentHash(),
            header.number(),
            root,
            header.bodyRoot(),
            header.slot(),
            header.rank(),
            header.announcement())
        .with(header.draw(), header.seed())
        .seal(NO_SEAL);
  }
}
