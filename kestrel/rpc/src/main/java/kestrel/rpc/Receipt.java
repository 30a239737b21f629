package kestrel.rpc;

import java.util.List;
import java.util.Optional;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.wallet.Described;
import kestrel.wallet.EventRecords;
import kestrel.wallet.EventRecords.Event;
import kestrel.wallet.Metadata;
import org.jspecify.annotations.Nullable;

/** What a transaction did (R6.2). */
record Receipt(
    String transaction,
    BlockName block,
    int index,
    String outcome,
    @Nullable String error,
    @Nullable String fee,
    @Nullable List<EventJson> events) {
  static final String UNKNOWN = "unknown";

  /** With no records, or none that decode, all that is known is that it ran. */
  static Receipt of(Hash transaction, Header block, int index, @Nullable EventRecords records) {
    String hash = transaction.toString();
    try {
      if (records != null) {
        return of(hash, new BlockName(block), index, records.of(index), records.metadata());
      }
    } catch (DecodeException _) {
      // The program's own description is wrong, which the answer shows by giving no events.
    }
    return new Receipt(hash, new BlockName(block), index, UNKNOWN, null, null, null);
  }

  private static Receipt of(
      String hash, BlockName block, int index, List<Event> events, Metadata metadata) {
    String outcome = UNKNOWN;
    String error = null;
    String fee = null;
    for (Event event : events) {
      if (event.is("System", "ExtrinsicSuccess")) {
        outcome = "succeeded";
      } else if (event.is("System", "ExtrinsicFailed")) {
        outcome = "failed";
        error = errorName(event.fields().all().get("dispatch_error"), metadata);
      } else if (event.is("TransactionPayment", "TransactionFeePaid")
          && event.fields().all().get("actual_fee") instanceof Described.Amount paid) {
        fee = EventJson.decimal(paid.number());
      }
    }
    return new Receipt(
        hash, block, index, outcome, error, fee, events.stream().map(EventJson::new).toList());
  }

  private static @Nullable String errorName(@Nullable Described error, Metadata metadata) {
    if (!(error instanceof Described.Fields kind)) {
      return null;
    }
    if (kind.all().get("0") instanceof Described.Fields module
        && module.all().get("index") instanceof Described.Amount pallet
        && module.all().get("error") instanceof Described.Bytes(byte[] code)
        && code.length > 0) {
      int index = pallet.number().intValue();
      Optional<String> name = metadata.errorName(index, code);
      if (name.isPresent()) {
        return metadata.palletName(index).orElseThrow() + "." + name.get();
      }
    }
    return kind.variant();
  }
}
