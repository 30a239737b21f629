package kestrel.cli.genesis;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Authorship;
import kestrel.execution.BlockExecutor;
import kestrel.execution.BuildResult;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Receipt;
import kestrel.execution.Verdict;
import kestrel.execution.host.BlockContext;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.wallet.AccountKey;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.StorageItem;

/** Builds a first block and throws it away, to learn whether the limits leave room for one. */
record FirstBlock(Header genesis, State state) {
  private static final AccountKey PAYER = new AccountKey(Hash.of(new byte[0]).toBytes());

  /** Why it cannot be built. */
  Optional<String> empty() {
    return failureOf(state, List.of());
  }

  /** The same with a transfer, from an account that exists only for this check. */
  Optional<String> withPayment() {
    byte[] funds = AccountState.funded(Long.MAX_VALUE, 0).encode();
    State funded =
        state.apply(
            Changes.setting(List.of(new KeyValue(StorageItem.account(PAYER.key()), funds))));
    Call transfer = new Call.Transfer(author(), Amounts.MINIMUM_BALANCE);
    return failureOf(funded, List.of(PAYER.sign(new Draft(genesis.hash(), 0, transfer))));
  }

  private Optional<String> failureOf(State before, List<Transaction> transactions) {
    BuildResult result =
        new BlockExecutor(new ExecutionOptions(1, true))
            .build(
                new BlockContext(genesis, genesis, before),
                new Authorship(1, 0, author(), null),
                Candidates.of(transactions),
                () -> false);
    return switch (result) {
      case BuildResult.NoBlock(Verdict.Rejected cause) ->
          Optional.of(
              "Its program and limits allow no first block, by rule %s: %s."
                  .formatted(cause.rule(), cause.detail()));
      case BuildResult.Draft draft when paid(draft) < transactions.size() ->
          Optional.of("Its limits of fuel and bytes leave a block no room for one payment.");
      case BuildResult.Draft _ -> Optional.empty();
    };
  }

  private static long paid(BuildResult.Draft draft) {
    return draft.verdict().receipts().stream()
        .filter(receipt -> receipt.outcome() == Receipt.Outcome.SUCCEEDED)
        .count();
  }

  private Key author() {
    return requireNonNull(genesis.announcement()).member(0);
  }
}
