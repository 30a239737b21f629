package kestrel.cli.genesis;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainName;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.rpc.Ss58;
import kestrel.trie.State;
import kestrel.trie.TrieCursor;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;

/** A genesis, as the lines that a founder should read before agreeing to it. */
public final class GenesisText {
  private final Header genesis;
  private final State state;
  private final ChainParams params;
  private final ValidatorSet set;
  private final ChainName name;
  private final ProgramSettings settings;
  private final List<String> lines = new ArrayList<>();

  public GenesisText(Header genesis, State state) {
    this.genesis = genesis;
    this.state = state;
    this.params = genesis.params();
    this.set = requireNonNull(genesis.announcement());
    this.name = ChainName.of(state.get(ChainName.KEY));
    this.settings = new ProgramSettings(genesis, state);
  }

  /** What the header and the name say, which any genesis has. */
  public List<String> opening() {
    lines.clear();
    add("Genesis", "%s", genesis.hash());
    add("Name", "%s, with the token %s", name.name(), name.token());
    add("Slot 0", "%s", Instant.ofEpochMilli(params.genesisMillis()));
    add(
        "Blocks",
        "every %d ms, of up to %d transactions",
        params.slotMillis(),
        params.maxTransactions());
    add("Validators", "%d, of which finality needs %d", set.size(), set.threshold());
    return List.copyOf(lines);
  }

  /** The rest, of a genesis with no flaw. The entries lend their keys names. */
  public List<String> details(List<FoundersEntry> entries) {
    lines.clear();
    var version = GenesisCheck.versionOf(state);
    boolean isShipped = version.filter(GenesisCheck::isShipped).isPresent();
    for (Key key : set.members()) {
      String owner =
          entries.stream()
              .filter(each -> each.key().equals(key))
              .map(each -> "  " + each.name())
              .findAny()
              .orElse("");
      add("", "%s%s", key, owner);
      if (isShipped) {
        ownerOf(key).ifPresent(this::addStake);
      }
    }
    add(
        "Program",
        "%s%s",
        requireNonNull(state.valueHash(StorageItem.CODE.key())),
        version.map(each -> ", version " + each.specVersion()).orElse(""));
    if (isShipped) {
      addElections();
      addCouncil();
      addMoney();
    } else {
      add("", "It is not the program that Kestrel ships, so its state was not checked");
    }
    return List.copyOf(lines);
  }

  /** Whether the entry's key has a seat, for the entry's account, on the entry's network. */
  public boolean seats(FoundersEntry entry) {
    return name.name().equals(entry.network())
        && set.contains(entry.key())
        && ownerOf(entry.key()).equals(Optional.of(entry.account()));
  }

  private Optional<Key> ownerOf(Key voter) {
    return settings.registrationOf(voter).map(Registration::owner);
  }

  private void addStake(Key owner) {
    BigInteger stake = settings.stakerOf(owner).map(Staker::stake).orElse(BigInteger.ZERO);
    add(
        "",
        "  stakes %s of %s, with %s free (%s)",
        tokens(stake),
        owner,
        tokens(freeOf(owner)),
        Ss58.of(owner));
  }

  private void addElections() {
    settings
        .rules()
        .ifPresentOrElse(
            rules -> {
              long epoch = settings.number(StorageItem.EPOCH_BLOCKS);
              add(
                  "Elections",
                  "every %s, for %d seats, with stakes of at least %s",
                  span(epoch == 0 ? rules.period() : epoch, "blocks"),
                  settings.number(StorageItem.VALIDATOR_COUNT),
                  tokens(settings.leastStake()));
              add("Lock", "%s", span(rules.lockEnd(0), "slots"));
            },
            () -> add("Elections", "none: these validators stay for ever"));
  }

  private void addCouncil() {
    if (!(settings.council().orElse(null) instanceof Council council)) {
      add("Council", "none: the program can never be upgraded");
      return;
    }
    add(
        "Council",
        "%d of %d, with a notice of %s",
        council.threshold(),
        council.members().size(),
        span(settings.number(StorageItem.NOTICE), "blocks"));
    council
        .members()
        .forEach(member ->
            add("", "%s, with %s free (%s)", member, tokens(freeOf(member)), Ss58.of(member)));
  }

  private void addMoney() {
    byte[] prefix = StorageItem.ACCOUNT.key();
    TrieCursor accounts = new TrieCursor(state.scanned(), prefix, TrieCursor.endOfPrefix(prefix));
    BigInteger supply = BigInteger.ZERO;
    long count = 0;
    for (; accounts.advance(); count++) {
      AccountState account = AccountState.decode(accounts.value());
      supply = supply.add(account.free()).add(account.reserved());
    }
    add("Money", "%s in %d accounts, stakes included", tokens(supply), count);
  }

  private BigInteger freeOf(Key account) {
    return settings.accountOf(account).map(AccountState::free).orElse(BigInteger.ZERO);
  }

  private String tokens(BigInteger amount) {
    return Amounts.format(amount, name.token());
  }

  private String span(long count, String unit) {
    Duration time = Duration.ofMillis(params.slotMillis()).multipliedBy(count);
    String rounded =
        time.toDays() > 1
            ? time.toDays() + " days"
            : time.toMinutes() > 1
                ? time.toMinutes() + " minutes"
                : time.toMillis() / 1000.0 + " s";
    return "%d %s (%s)".formatted(count, unit, rounded);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void add(String label, String format, Object... values) {
    lines.add("%-11s%s".formatted(label, format.formatted(values)));
  }
}
