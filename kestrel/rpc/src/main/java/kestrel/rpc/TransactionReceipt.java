package kestrel.rpc;

import java.util.Optional;
import kestrel.crypto.Hash;
import kestrel.metadata.Described;
import kestrel.metadata.EventRecords;
import kestrel.metadata.Metadata;
import kestrel.protocol.scale.DecodeException;
import kestrel.rpc.json.Encoded;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/** What a transaction did (R6.2). */
record TransactionReceipt(String outcome, String json) {
  static final String UNKNOWN = "unknown";

  /** With no records, or none that decode, all that is known is that it ran. */
  static TransactionReceipt of(Hash transaction, BlockEvents block, int index) {
    StringBuilder out = new StringBuilder(1024);
    out.append("{\"transaction\":\"").append(transaction).append("\",\"block\":");
    out.append(block.name).append(",\"index\":").append(index);
    int start = out.length();
    try {
      if (block.records instanceof EventRecords records) {
        return new TransactionReceipt(writeEvents(records, index, out), out.toString());
      }
    } catch (DecodeException _) {
      // The program's own description is wrong, which the answer shows by giving no events.
      out.setLength(start);
    }
    out.append(",\"outcome\":\"unknown\",\"error\":null,\"fee\":null,\"events\":null}");
    return new TransactionReceipt(UNKNOWN, out.toString());
  }

  Encoded encoded() {
    return Encoded.ofJson(json);
  }

  /** For a field of another answer. */
  RawValue field() {
    return new RawValue(json);
  }

  /** Gives the outcome. */
  private static String writeEvents(EventRecords records, int index, StringBuilder out) {
    String outcome = UNKNOWN;
    String error = null;
    Described fee = null;
    int[] own = records.of(index);
    for (int record : own) {
      EventRecords.Event event = records.event(record);
      if (event.is("System", "ExtrinsicSuccess")) {
        outcome = "succeeded";
      } else if (event.is("System", "ExtrinsicFailed")) {
        outcome = "failed";
        error = errorName(event.field("dispatch_error"), records.metadata());
      } else if (event.is("TransactionPayment", "TransactionFeePaid")) {
        fee = event.field("actual_fee");
      }
    }
    out.append(",\"outcome\":\"").append(outcome).append("\",\"error\":");
    out.append(error == null ? "null" : Encoded.of(error).toString()).append(",\"fee\":");
    out.append(fee instanceof Described.Amount paid ? "\"" + paid.number() + "\"" : "null");
    out.append(",\"events\":[");
    for (int record : own) {
      records.event(record).writeJson(out.append(record == own[0] ? "{" : ",{"), Ss58::of);
      out.append('}');
    }
    out.append("]}");
    return outcome;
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
