package kestrel.cli.genesis;

import static java.util.Comparator.comparing;
import static java.util.Comparator.reverseOrder;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.node.config.TomlTable;
import kestrel.protocol.block.ChainName;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.ValidatorSet;
import kestrel.wallet.Amounts;
import org.jspecify.annotations.Nullable;

/**
 * The TOML file on which a network's founders agree, checked. Nothing else reaches the genesis but
 * the entries and the program: not the clock, the machine, or the order of the file's lines.
 */
public final class NetworkFile {
  private static final Duration EPOCH = Duration.ofHours(1);
  private static final Duration NOTICE = Duration.ofDays(7);
  private static final BigInteger MINIMUM_BALANCE = BigInteger.valueOf(Amounts.MINIMUM_BALANCE);
  private static final BigInteger MINIMUM_STAKE = BigInteger.valueOf(Amounts.MINIMUM_STAKE);

  /** Twice the fee of scheduling the longest program, and far more than that of any other call. */
  private static final BigInteger ENOUGH_FOR_FEES = Amounts.parse("0.2");

  private record Founder(FoundersEntry entry, BigInteger stake) {}

  private final ChainName name;
  private final ChainParams params;
  private final @Nullable Path program;
  private final Map<Key, BigInteger> balances;
  private final List<Founder> founders;
  private final Council council;
  private final int noticeBlocks;
  private final int epochBlocks;
  private final int lockSlots;
  private final int seats;
  private final BigInteger leastStake;

  public NetworkFile(Path file) {
    TomlTable root = TomlTable.read(file, "network's file");
    name = new ChainName(root.value("name", Fields::name), root.value("token", Fields::token));
    long launchMillis = root.value("launch", Fields::time).toEpochMilli();
    params = root.value("preset", Fields::preset).params(launchMillis, null);
    program = root.optionalPath("program");
    balances = balancesIn(root.table("balances"));
    founders = foundersIn(root);

    TomlTable upgrades = root.table("council");
    council = councilIn(upgrades);
    noticeBlocks = upgrades.number("notice_blocks", slotsIn(NOTICE), 0, Integer.MAX_VALUE);

    TomlTable elections = root.table("elections");
    seats = elections.number("seats", founders.size(), founders.size(), ValidatorSet.MAX_MEMBERS);
    int period = (int) FirstState.rulesFor(seats, 0).period();
    epochBlocks = elections.number("epoch_blocks", slotsIn(EPOCH), period, slotsIn(Preset.LOCK));
    lockSlots =
        elections.number("lock_slots", slotsIn(Preset.LOCK), epochBlocks, Integer.MAX_VALUE);
    leastStake = leastStakeIn(elections);

    root.refuseUnknown();
    requireFees(root);
  }

  /** Null for the one that came with this release. */
  public @Nullable Path program() {
    return program;
  }

  /** In the order of the first set. */
  public List<FoundersEntry> entries() {
    return founders.stream().map(Founder::entry).toList();
  }

  public FirstState firstState(byte[] code) {
    Map<Key, BigInteger> unseated = new HashMap<>(balances);
    entries().forEach(entry -> unseated.remove(entry.account()));
    FirstState state = new FirstState(params, code, founders.stream().map(this::seatOf).toList());
    unseated.forEach(state::fund);
    return state
        .put(ChainName.KEY, name.encode())
        .council(council)
        .notice(noticeBlocks)
        .elections(epochBlocks, lockSlots, seats, leastStake);
  }

  private FirstState.Seat seatOf(Founder founder) {
    Key owner = founder.entry.account();
    return new FirstState.Seat(founder.entry.key(), owner, founder.stake, balanceOf(owner));
  }

  private BigInteger balanceOf(Key account) {
    return balances.getOrDefault(account, BigInteger.ZERO);
  }

  private int slotsIn(Duration time) {
    return Math.toIntExact(Math.ceilDiv(time.toMillis(), params.slotMillis()));
  }

  private static Map<Key, BigInteger> balancesIn(TomlTable table) {
    Map<Key, BigInteger> balances = new TreeMap<>();
    for (String account : table.names()) {
      BigInteger amount = table.value(account, Fields::amount);
      if (amount.compareTo(MINIMUM_BALANCE) < 0) {
        throw table.wrong(account, "must be at least 0.001, the least that an account may hold");
      }
      if (balances.put(table.value(account, _ -> Fields.account(account)), amount) != null) {
        throw table.wrong(account, "is an account that is also listed in another spelling");
      }
    }
    return balances;
  }

  /** Greatest stake first, since the last of a set is the first to be outbid. */
  private List<Founder> foundersIn(TomlTable root) {
    List<Founder> listed = new ArrayList<>();
    Map<Key, Path> taken = new HashMap<>();
    for (TomlTable table : root.tables("validators")) {
      Path file = table.path("entry");
      FoundersEntry entry = FoundersEntry.read(file);
      if (!entry.network().equals(name.name())) {
        throw table.wrong(
            "entry",
            "names %s, which was signed for the network \"%s\"".formatted(file, entry.network()));
      }
      for (Key each : List.of(entry.key(), entry.account())) {
        if (taken.put(each, file) instanceof Path earlier) {
          throw table.wrong(
              "entry",
              "names %s, which has %s, as %s does. Each validator needs a key and an account of its own"
                  .formatted(file, each, earlier));
        }
      }
      listed.add(new Founder(entry, stakeIn(table, "stake")));
    }
    if (listed.isEmpty() || listed.size() > ValidatorSet.MAX_MEMBERS) {
      throw root.wrong("validators", "must have 1 to 1000 tables, each with an entry and a stake");
    }
    return listed.stream()
        .sorted(comparing(Founder::stake, reverseOrder()).thenComparing(each -> each.entry.key()))
        .toList();
  }

  private static BigInteger stakeIn(TomlTable table, String field) {
    BigInteger stake = table.value(field, Fields::amount);
    if (stake.compareTo(MINIMUM_STAKE) < 0) {
      throw table.wrong(field, "must be at least 1");
    }
    return stake;
  }

  private BigInteger leastStakeIn(TomlTable elections) {
    BigInteger poorest = founders.getLast().stake;
    BigInteger least = elections.has("least_stake") ? stakeIn(elections, "least_stake") : poorest;
    if (least.compareTo(poorest) > 0) {
      throw elections.wrong(
          "least_stake", "is above the stake of the founder " + founders.getLast().entry.name());
    }
    return least;
  }

  private static Council councilIn(TomlTable table) {
    List<Key> members = table.value("members", Fields::accounts).stream().sorted().toList();
    int threshold = table.number("threshold", members.size() / 2 + 1, 0, Integer.MAX_VALUE);
    Council council = new Council(threshold, members);
    if (council.flaw().orElse(null) instanceof String flaw) {
      throw table.wrong("threshold", "and council.members make a council that " + flaw);
    }
    return council;
  }

  private void requireFees(TomlTable root) {
    List<Key> senders =
        Stream.concat(entries().stream().map(FoundersEntry::account), council.members().stream())
            .toList();
    for (Key account : senders) {
      if (balanceOf(account).compareTo(ENOUGH_FOR_FEES) < 0) {
        throw root.wrong(
            "balances",
            "must give at least 0.2 to %s, which needs it for the fees of a validator or a member of the council"
                .formatted(account));
      }
    }
    BigInteger supply =
        Stream.concat(balances.values().stream(), founders.stream().map(Founder::stake))
            .reduce(BigInteger.ZERO, BigInteger::add);
    if (supply.compareTo(Amounts.MAX) > 0) {
      throw root.wrong("balances", "and the stakes add up to more than 128 bits can hold");
    }
  }
}
