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
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.ledger.OddSigners;
import lab.ledger.Sender;
import lab.ledger.Sr25519Signer;
import lab.ledger.Terms;

/** Everyone who sends on a run's chain, each kind with its part to play, and their genesis. */
final class Cast {
  static final int EPOCH_BLOCKS = 10;
  static final int NOTICE_BLOCKS = 2;

  private static final Terms TERMS = new Terms(EPOCH_BLOCKS, 30);
  private static final int SEATS = 7;
  private static final int OPERATORS = 10;
  private static final int USERS_PER_OWNER = 10;

  /** Everyday traffic. */
  final Accounts users;

  /** Keep odd keys and values in storage. */
  final List<Sender> hoarders;

  /** Start with no account, and are created and reaped over and over. */
  final List<Sender> mayflies;

  /** Nobody else registers a key, so the targets hold every possible author's seed. */
  final List<Operator> operators;

  final List<Sender> oddSigners = OddSigners.all();
  final List<Sender> sr25519Signers;
  final List<Sender> ecdsaSigners;
  final List<Sender> council;

  private final long seed;
  private final Genesis genesis;
  private final Accounts voters;
  private final Map<Key, SigningKey> authors;

  Cast(Settings settings) {
    seed = settings.seed();
    genesis = new Genesis(seed, ChainParams.preset(0, 6000), SEATS, settings.accounts());
    users = genesis.users();
    hoarders = senders(new Accounts("hoarder", seed, 3));
    mayflies = senders(new Accounts("mayfly", seed, 8));
    council = senders(Accounts.council(seed));
    Accounts wallets = new Accounts("sr25519", seed, 3);
    List<byte[]> secrets = IntStream.range(0, wallets.count()).mapToObj(wallets::secret).toList();
    sr25519Signers = secrets.stream().map(Sr25519Signer::fromSeed).map(Sender::of).toList();
    ecdsaSigners = secrets.stream().map(EcdsaSigner::sender).toList();
    voters = Accounts.validators(seed, 2 * OPERATORS);
    operators = IntStream.range(0, OPERATORS).mapToObj(this::operator).toList();
    authors =
        IntStream.range(0, voters.count())
            .mapToObj(voters::signer)
            .collect(Collectors.toMap(SigningKey::key, signer -> signer));
  }

  private Operator operator(int index) {
    Sender account = Sender.of(Accounts.owner(seed, voters.key(index)));
    return new Operator(account, voters.signer(index), voters.signer(OPERATORS + index));
  }

  private List<Sender> stakers() {
    return operators.stream().map(Operator::account).toList();
  }

  long seed() {
    return seed;
  }

  Header writeGenesis(Path file) {
    Stream.of(
            hoarders, oddSigners, sr25519Signers, ecdsaSigners, stakers().subList(SEATS, OPERATORS))
        .flatMap(List::stream)
        .forEach(sender -> genesis.fund(sender.key()));
    return genesis
        .elections(TERMS, SEATS)
        .notice(NOTICE_BLOCKS)
        .userStorage(users.count() / USERS_PER_OWNER, 3, 32)
        .write(file);
  }

  Sender user(int index) {
    return Sender.of(users.signer(index));
  }

  List<Key> everyone() {
    Stream<Key> others =
        Stream.of(hoarders, mayflies, stakers(), oddSigners, sr25519Signers, ecdsaSigners, council)
            .flatMap(List::stream)
            .map(Sender::key);
    return Stream.concat(users.keys().stream(), others).toList();
  }

  List<byte[]> authorSeeds() {
    return IntStream.range(0, voters.count()).mapToObj(voters::secret).toList();
  }

  SigningKey author(Key key) {
    SigningKey author = authors.get(key);
    if (author == null) {
      throw new IllegalStateException(key + " was elected, and never registered");
    }
    return author;
  }

  private static List<Sender> senders(Accounts accounts) {
    return IntStream.range(0, accounts.count()).mapToObj(accounts::signer).map(Sender::of).toList();
  }
}
