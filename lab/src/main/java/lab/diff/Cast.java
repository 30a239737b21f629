package lab.diff;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.stake.StakeRules;
import lab.ledger.Accounts;
import lab.ledger.Genesis;

/** Everyone who sends on a run's chain, each kind with its part to play, and their genesis. */
final class Cast {
  private static final int SEATS = 4;
  private static final int STAKERS = 7;
  private static final int EPOCH_BLOCKS = 10;
  private static final int USERS_PER_OWNER = 10;

  /** Everyday traffic. */
  final Accounts users;

  /** Keep odd keys and values in storage. */
  final List<Sender> hoarders;

  /** Start with no account, and are created and reaped over and over. */
  final List<Sender> mayflies;

  /** Bond and unbond. Nobody else does, so the targets hold every possible author's seed. */
  final List<Sender> stakers;

  final List<Sender> oddSigners = OddSigners.all();
  final Sender authority;

  private final long seed;
  private final Genesis genesis;
  private final Accounts stakerAccounts;
  private final Map<Key, SigningKey> authors;

  Cast(Settings settings) {
    seed = settings.seed();
    genesis = new Genesis(seed, ChainParams.preset(0, 6000), SEATS, settings.accounts());
    users = genesis.users();
    hoarders = senders(new Accounts("hoarder", seed, 3));
    mayflies = senders(new Accounts("mayfly", seed, 8));
    stakerAccounts = Accounts.validators(seed, STAKERS);
    stakers = senders(stakerAccounts);
    authority = Sender.of(Accounts.council(seed).signer(0));
    authors =
        IntStream.range(0, STAKERS)
            .mapToObj(stakerAccounts::signer)
            .collect(Collectors.toMap(SigningKey::key, signer -> signer));
  }

  long seed() {
    return seed;
  }

  Header writeGenesis(Path file) {
    Stream.of(hoarders, oddSigners, stakers.subList(SEATS, STAKERS))
        .flatMap(List::stream)
        .forEach(sender -> genesis.fund(sender.key()));
    return genesis
        .elections(new StakeRules(EPOCH_BLOCKS, 30), SEATS)
        .userStorage(users.count() / USERS_PER_OWNER, 3, 32)
        .write(file);
  }

  Sender user(int index) {
    return Sender.of(users.signer(index));
  }

  List<Key> everyone() {
    Stream<Key> others =
        Stream.of(hoarders, mayflies, stakers, oddSigners, List.of(authority))
            .flatMap(List::stream)
            .map(Sender::key);
    return Stream.concat(users.keys().stream(), others).toList();
  }

  List<byte[]> authorSeeds() {
    return IntStream.range(0, STAKERS).mapToObj(stakerAccounts::secret).toList();
  }

  SigningKey author(Key key) {
    SigningKey author = authors.get(key);
    if (author == null) {
      throw new IllegalStateException(key + " was elected, and never bonded");
    }
    return author;
  }

  private static List<Sender> senders(Accounts accounts) {
    return IntStream.range(0, accounts.count()).mapToObj(accounts::signer).map(Sender::of).toList();
  }
}
