package kestrel.cli;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import kestrel.crypto.Key;
import kestrel.metadata.Described;
import kestrel.metadata.Metadata;
import kestrel.metadata.Metadata.Hasher;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainName;
import kestrel.wallet.AccountState;
import kestrel.wallet.CallError;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;

/** A block's accounts and events, read as the program that wrote them describes them (L5). */
record ProvenLedger(Values state, Metadata metadata) {
  interface Values {
    Optional<byte[]> read(byte[] key) throws InterruptedException;
  }

  record Transfer(Key from, Key to, BigInteger amount) {}

  record Outcome(@Nullable CallError failure, List<Transfer> transfers) {}

  AccountState account(Key id) throws InterruptedException {
    require("System.Account");
    Optional<Described> account =
        read("System.Account", StorageItem.account(id), Hasher.BLAKE2_128_CONCAT);
    if (account.isEmpty()) {
      long nonce =
          count(read("System.ReapedNonce", StorageItem.reapedNonce(id), Hasher.BLAKE2_128_CONCAT));
      return new AccountState(nonce, BigInteger.ZERO, BigInteger.ZERO);
    }
    Described data = account.get().field("data");
    return new AccountState(
        count(account.map(it -> it.field("nonce"))),
        data.field("free").number(),
        data.field("reserved").number());
  }

  String token() throws InterruptedException {
    return ChainName.of(state.read(ChainName.KEY).orElse(null)).token();
  }

  Outcome outcomeOf(int transaction) throws InterruptedException {
    List<Transfer> transfers = new ArrayList<>();
    boolean succeeded = false;
    for (Described record : events()) {
      Described phase = record.field("phase");
      if (!phase.variant().equals("ApplyExtrinsic")
          || phase.field("0").number().longValueExact() != transaction) {
        continue;
      }
      Described event = record.field("event").field("0");
      switch (record.field("event").variant() + "." + event.variant()) {
        case "System.ExtrinsicSuccess" -> succeeded = true;
        case "System.ExtrinsicFailed" -> {
          return new Outcome(errorOf(event.field("dispatch_error")), List.of());
        }
        case "Balances.Transfer" ->
            transfers.add(
                new Transfer(
                    Key.fromBytes(event.field("from").bytes()),
                    Key.fromBytes(event.field("to").bytes()),
                    event.field("amount").number()));
        default -> {}
      }
    }
    if (!succeeded) {
      throw new OperatorError("the events give it no outcome");
    }
    return new Outcome(null, transfers);
  }

  private List<Described> events() throws InterruptedException {
    List<Described> events = new ArrayList<>();
    long lastPage = count(read("System.EventPages", StorageItem.EVENT_PAGES.key()));
    for (long page = 0; page <= lastPage; page++) {
      Optional<Described> records =
          page == 0
              ? read("System.Events", StorageItem.EVENTS.key())
              : read("System.MoreEvents", StorageItem.moreEvents(page), Hasher.IDENTITY);
      events.addAll(
          records.orElseThrow(() -> new OperatorError("the program keeps no events")).elements());
    }
    return events;
  }

  private CallError errorOf(Described error) {
    if (!error.variant().equals("Module")) {
      return CallError.named(error.variant());
    }
    Described module = error.field("0");
    int pallet = module.field("index").number().intValue();
    return metadata
        .errorName(pallet, module.field("error").bytes())
        .map(name -> CallError.named(metadata.palletName(pallet).orElseThrow() + "." + name))
        .orElse(CallError.UNKNOWN);
  }

  private void require(String name) {
    if (metadata.item(name).isEmpty()) {
      throw elsewhere(name);
    }
  }

  /** Empty too if the program has no such item. */
  private Optional<Described> read(String name, byte[] key, Hasher... hashers)
      throws InterruptedException {
    Metadata.Item item = metadata.item(name).orElse(null);
    if (item == null) {
      return Optional.empty();
    }
    if (!item.hashers().equals(List.of(hashers))) {
      throw elsewhere(name);
    }
    return state.read(key).map(value -> metadata.read(item, value));
  }

  private static long count(Optional<Described> number) {
    return number.map(it -> it.number().longValueExact()).orElse(0L);
  }

  private static OperatorError elsewhere(String name) {
    return new OperatorError("the program keeps " + name + " elsewhere, so upgrade this client");
  }
}
