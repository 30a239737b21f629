package kestrel.cli.genesis;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.stake.StakeRules;
import kestrel.trie.State;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.Registration;
import kestrel.wallet.Staker;
import kestrel.wallet.StorageItem;

/** What a first state tells the shipped program, which takes all of it on trust. */
record ProgramSettings(Header genesis, State state) {
  private static final int SEATS_NAMED = 3;

  List<String> flaws() {
    List<String> flaws = new ArrayList<>();
    try {
      council().flatMap(Council::flaw).ifPresent(flaw -> flaws.add("The council " + flaw + "."));
      if (state.get(StorageItem.PARAMS.key()) instanceof byte[] stored
          && !Arrays.equals(stored, genesis.params().with(null).encode())) {
        flaws.add("System.Params differs from the header's, so times and prices would be wrong.");
      }
      if (number(StorageItem.NOTICE) > Integer.MAX_VALUE) {
        flaws.add("Upgrade.Notice is longer than any chain lasts, so no upgrade could ever pass.");
      }
      rules().ifPresent(rules -> addFlawsOfElections(rules, flaws));
    } catch (DecodeException e) {
      flaws.add(e.getMessage());
    }
    return flaws;
  }

  Optional<Council> council() {
    return read("Upgrade.Council", StorageItem.COUNCIL.key(), Council::decode);
  }

  /** Empty for a chain whose first set stays for ever. */
  Optional<StakeRules> rules() {
    return read(
            ":stake",
            StakeRules.KEY,
            bytes -> ScaleReader.decode(bytes, in -> new StakeRules(in.u32(), in.u64())))
        .filter(rules -> rules.period() > 0);
  }

  /** 0 if it is absent. */
  long number(StorageItem item) {
    return read(item.name(), item.key(), bytes -> ScaleReader.decode(bytes, ScaleReader::u32))
        .orElse(0L);
  }

  BigInteger leastStake() {
    return read(
            "Staking.MinStake",
            StorageItem.MIN_STAKE.key(),
            bytes -> ScaleReader.decode(bytes, Amounts::readU128))
        .orElse(BigInteger.valueOf(Amounts.MINIMUM_STAKE));
  }

  Optional<Registration> registrationOf(Key voter) {
    return read("Staking.Keys of " + voter, StorageItem.votingKey(voter), Registration::decode);
  }

  Optional<Staker> stakerOf(Key owner) {
    return read("Staking.Stakers of " + owner, StorageItem.staker(owner), Staker::decode);
  }

  Optional<AccountState> accountOf(Key owner) {
    return read("System.Account of " + owner, StorageItem.account(owner), AccountState::decode);
  }

  private void addFlawsOfElections(StakeRules rules, List<String> flaws) {
    List<Key> members = requireNonNull(genesis.announcement()).members();
    Optional<List<Key>> listed =
        read(
            "Staking.Validators",
            StorageItem.VALIDATORS.key(),
            bytes -> ScaleReader.decode(bytes, in -> in.list(ScaleReader::key)));
    if (!listed.equals(Optional.of(members))) {
      flaws.add("Staking.Validators is not the header's set, so elections would misjudge it.");
    }
    if (number(StorageItem.VALIDATOR_COUNT) == 0) {
      flaws.add("It holds elections, and has no seats (Staking.ValidatorCount).");
    }
    if (rules.lockSlots() == 0) {
      flaws.add("Its lock is 0 slots, so every node would expire at once.");
    }
    List<String> unstaked =
        members.stream()
            .flatMap(key ->
                flawOfSeat(key).map(flaw -> "The validator " + key + " " + flaw + ".").stream())
            .toList();
    flaws.addAll(unstaked.subList(0, Math.min(SEATS_NAMED, unstaked.size())));
    if (unstaked.size() > SEATS_NAMED) {
      flaws.add("The stakes of %d more are not in order.".formatted(unstaked.size() - SEATS_NAMED));
    }
  }

  private Optional<String> flawOfSeat(Key voter) {
    Registration registration = registrationOf(voter).orElse(null);
    Staker staker = registration == null ? null : stakerOf(registration.owner()).orElse(null);
    if (registration == null || staker == null || !staker.key().equals(voter)) {
      return Optional.of("has no stake record, so it could never answer a roll call");
    }
    if (!staker.seated()
        || staker.freeAt() != Staker.SERVING
        || registration.freeAt() != Staker.SERVING) {
      return Optional.of("is not recorded as serving, so its stake would not be locked");
    }
    BigInteger reserved =
        accountOf(registration.owner()).map(AccountState::reserved).orElse(BigInteger.ZERO);
    return reserved.compareTo(staker.stake()) < 0
        ? Optional.of("has a stake that its account has not reserved")
        : Optional.empty();
  }

  private <T> Optional<T> read(String name, byte[] key, Function<byte[], T> decoder) {
    try {
      return Optional.ofNullable(state.get(key)).map(decoder);
    } catch (DecodeException e) {
      throw new DecodeException("Its " + name + " does not decode: " + e.getMessage() + ".");
    }
  }
}
