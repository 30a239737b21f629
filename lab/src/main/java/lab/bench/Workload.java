package lab.bench;

import java.util.SplittableRandom;
import kestrel.crypto.Hash;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.store.StateLoader;
import kestrel.trie.Changes;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.StorageItem;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.ledger.Program;
import lab.ledger.TrafficMix;
import lab.network.Build;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/**
 * A large first state, from a seed. Up to a million of its accounts have keys and send, half of
 * them on sr25519.
 *
 * @param build whose on-chain program it has
 * @param transactions how many each block of its chain has, or null if they are full
 * @param live null for a chain of prepared blocks, with four members and the full preset
 */
record Workload(
    long seed,
    int accounts,
    int accountsPerOwner,
    Build build,
    @Nullable Integer transactions,
    @Nullable Live live) {
  /** A chain that runs in real time. Its users all sign with Ed25519, as a scenario's do. */
  record Live(ChainParams params, int members) {}

  /** One account in so many has stored items, which are then a twentieth of the state. */
  static final int FEW_OWNERS = 100;

  /** With this, they are about half of it. */
  static final int MANY_OWNERS = 5;

  private static final int MAX_USERS = 1_000_000;
  private static final int VALIDATORS = 4;
  private static final int ITEMS_EACH = 4;
  private static final int MEAN_ITEM_BYTES = 200;
  private static final int ACCOUNTS_PER_AGED = 100;
  private static final int AGED_PER_PART = 4000;

  Workload(long seed, int accounts) {
    this(seed, accounts, FEW_OWNERS, Build.CURRENT, null, null);
  }

  int blockSize(ChainParams params) {
    return transactions == null ? params.maxTransactions() : transactions;
  }

  int users() {
    return Math.min(accounts / 2, MAX_USERS);
  }

  int fillers() {
    return accounts - users();
  }

  Genesis genesis() {
    Genesis bare =
        live == null
            ? new Genesis(
                seed,
                ChainParams.preset(0, 6000),
                VALIDATORS,
                Accounts.usersOfBothSchemes(seed, users()))
            : new Genesis(seed, live.params, live.members, users());
    return bare.put(StorageItem.CODE.key(), code(Program.CURRENT))
        .fillers(fillers())
        .userStorage(accounts / accountsPerOwner, ITEMS_EACH, MEAN_ITEM_BYTES);
  }

  byte[] code(Program program) {
    return program.codeIn(build.path(""));
  }

  TrafficMix traffic(Accounts senders, Hash genesis, long trafficSeed) {
    return new TrafficMix(
        senders, seed, genesis, TrafficMix.Shape.of(users(), fillers()), trafficSeed);
  }

  Header load(StateLoader loader) {
    Genesis genesis = genesis();
    long pairs = accounts + (long) accounts / accountsPerOwner * ITEMS_EACH;
    try (ProgressBar bar = Progress.of("Making the state", pairs)) {
      genesis
          .pairs()
          .forEachRemaining(pair -> {
            loader.add(pair.key(), pair.value());
            bar.step();
          });
    }
    age(loader);
    ValidatorSet validators = new ValidatorSet(genesis.validators().keys());
    return Header.genesis(genesis.params(), validators, loader.state().root());
  }

  /** Rewrites and deletes, a block's worth at a time, scatter a fresh database as use would. */
  private void age(StateLoader loader) {
    SplittableRandom random = new SplittableRandom(seed);
    int parts = Math.ceilDiv(accounts / ACCOUNTS_PER_AGED, AGED_PER_PART);
    try (ProgressBar bar = Progress.of("Ageing it", parts)) {
      for (int part = 0; part < parts; part++) {
        Changes.Builder changes = Changes.builder();
        for (int i = Math.min(AGED_PER_PART, accounts / ACCOUNTS_PER_AGED); i > 0; i--) {
          byte[] key = StorageItem.account(Accounts.filler(seed, random.nextInt(fillers())));
          long free = random.nextLong(Amounts.MINIMUM_BALANCE, Genesis.STAKE);
          changes.put(key, random.nextInt(4) == 0 ? null : AccountState.funded(free, 0).encode());
        }
        loader.add(changes.build());
        bar.step();
      }
    }
  }
}
