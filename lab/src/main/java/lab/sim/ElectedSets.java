package lab.sim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.execution.Authorship;
import kestrel.execution.BlockExecutor;
import kestrel.execution.BuildResult;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.Validity;
import kestrel.execution.host.BlockContext;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.stake.StakeRules;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import lab.Dice;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.ledger.Terms;

/**
 * Runs the shipped program, and so its elections. Each block is executed once for all nodes. The
 * made-up transactions of other runs ride along in the bodies, and the program does not see them.
 */
final class ElectedSets implements Rules {
  private static final BlockExecutor EXECUTOR = new BlockExecutor(new ExecutionOptions(1, true));
  private static final int SHORTEST_REAL_TRANSACTION_BYTES = 64;

  private record After(State state, ValidatorSet authors) {}

  private record Recipe(Hash parent, long slot, int rank, List<Transaction> candidates) {}

  private record Attempt(Hash head, Transaction transaction) {}

  final int seats;
  final StakeRules stakeRules;
  private final long seed;
  private final Accounts validators;
  private final Header genesis;
  private final Map<Hash, After> byRoot = new HashMap<>();
  private final Map<Recipe, BuildResult.Draft> drafts = new HashMap<>();
  private final Map<Attempt, Boolean> attempts = new HashMap<>();

  /** The first validators are seated, and the rest have only money. */
  ElectedSets(Scenario scenario, Dice dice) {
    this.seed = dice.nextLong();
    this.validators = Accounts.validators(seed, scenario.validators());
    this.seats = (int) dice.between(scenario.smallestSet(), scenario.validators());
    int epoch = scenario.changeEvery();
    Genesis plan =
        new Genesis(seed, scenario.params(), scenario.smallestSet(), 0)
            .elections(Terms.withShortLock(epoch), seats);
    for (int i = scenario.smallestSet(); i < scenario.validators(); i++) {
      plan.fund(accountOf(i).key());
    }
    List<KeyValue> pairs = new ArrayList<>();
    plan.pairs().forEachRemaining(pairs::add);
    State state = State.of(pairs);
    this.stakeRules = StakeRules.of(state.get(StakeRules.KEY)).orElseThrow();
    ValidatorSet first = new ValidatorSet(plan.validators().keys());
    this.genesis = Header.genesis(scenario.params(), first, state.root());
    byRoot.put(state.root(), new After(state, first));
  }

  SigningKey accountOf(int validator) {
    return Accounts.owner(seed, validators.key(validator));
  }

  State stateAfter(Header block) {
    return after(block).state;
  }

  @Override
  public Header genesis() {
    return genesis;
  }

  @Override
  public List<byte[]> seeds() {
    return IntStream.range(0, validators.count()).mapToObj(validators::secret).toList();
  }

  @Override
  public boolean admits(Header head, Transaction transaction) {
    return !isReal(transaction)
        || attempts.computeIfAbsent(
            new Attempt(head.hash(), transaction),
            _ ->
                EXECUTOR.validate(contextOn(head), List.of(transaction)).getFirst()
                    instanceof Validity.Valid);
  }

  @Override
  public Body choose(Header parent, long slot, int rank, List<Transaction> candidates) {
    List<Transaction> taken = execute(parent, slot, rank, candidates).body().transactions();
    return new Body(
        candidates.stream().filter(each -> !isReal(each) || taken.contains(each)).toList());
  }

  @Override
  public UnsealedHeader build(Header parent, long slot, int rank, Body body, boolean miscounts) {
    // A traitor builds on invalid blocks too, and then any root will do.
    UnsealedHeader made =
        byRoot.containsKey(parent.stateRoot())
            ? execute(parent, slot, rank, body.transactions()).header()
            : parent.unsealed();
    long number = parent.number() + 1;
    return new UnsealedHeader(
            parent.hash(), number, made.stateRoot(), body.root(), slot, rank, made.announcement())
        .with(null, made.seed());
  }

  private BuildResult.Draft execute(Header parent, long slot, int rank, List<Transaction> body) {
    List<Transaction> real = body.stream().filter(ElectedSets::isReal).toList();
    return drafts.computeIfAbsent(
        new Recipe(parent.hash(), slot, rank, real),
        _ -> {
          ValidatorSet authors = after(parent).authors;
          Key author = AuthorSchedule.authors(genesis, authors, parent, slot).get(rank);
          Authorship turn = new Authorship(slot, rank, author, null);
          BuildResult result =
              EXECUTOR.build(contextOn(parent), turn, Candidates.of(real), () -> false);
          if (!(result instanceof BuildResult.Draft draft)) {
            throw new Violation("a block can always be built", result.toString());
          }
          ValidatorSet next = requireNonNullElse(draft.header().announcement(), authors);
          byRoot.put(draft.header().stateRoot(), new After(draft.state(), next));
          return draft;
        });
  }

  private BlockContext contextOn(Header parent) {
    return new BlockContext(genesis, parent, stateAfter(parent));
  }

  private After after(Header block) {
    return requireNonNull(byRoot.get(block.stateRoot()));
  }

  private static boolean isReal(Transaction transaction) {
    return transaction.encodedLength() >= SHORTEST_REAL_TRANSACTION_BYTES;
  }
}
