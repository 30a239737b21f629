package kestrel.cli;

import java.math.BigInteger;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;
import kestrel.wallet.Amounts;
import kestrel.wallet.CallError;
import kestrel.wallet.ProgramEvent;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a finalized transaction did, as far as a command tells of it.
 *
 * @param succeeded false too if the program does not say
 * @param failure why it failed, or null
 * @param freed what a withdrawal gave back, or null for another call
 * @param isIdleCancel a program of an earlier release lets a cancel succeed though it is too late
 */
record Effects(
    boolean succeeded, @Nullable String failure, @Nullable BigInteger freed, boolean isIdleCancel) {

  /** R6.2. Null for a cancel, which only the states can judge. */
  static @Nullable Effects ofReceipt(JsonNode receipt) {
    BigInteger freed = null;
    for (JsonNode event : receipt.path("events")) {
      switch (event.required("pallet").asString() + "." + event.required("name").asString()) {
        case "Staking.Unbonded" -> freed = event.requiredAt("/fields/amount").asBigInteger();
        case "Upgrade.Cancelled" -> {
          return null;
        }
        default -> {}
      }
    }
    String outcome = receipt.required("outcome").asString();
    String failure = outcome.equals("failed") ? explain(receipt.path("error").asString("")) : null;
    return new Effects(outcome.equals("succeeded"), failure, freed, false);
  }

  private static String explain(String error) {
    CallError known = CallError.named(error);
    return known == CallError.UNKNOWN && !error.isEmpty()
        ? "the program's error is " + error
        : known.explanation();
  }

  /** For a node that serves no receipts. It needs the block's state, and the shipped program. */
  static Effects ofState(RemoteBlock block, int index) throws InterruptedException {
    List<ProgramEvent> events = block.events();
    boolean succeeded = false;
    String failure = null;
    BigInteger freed = null;
    boolean isIdleCancel = false;
    for (ProgramEvent event : events) {
      if (event.transaction() != index) {
        continue;
      }
      switch (event.kind()) {
        case EXTRINSIC_SUCCESS -> succeeded = true;
        case EXTRINSIC_FAILED -> failure = CallError.of(event).explanation();
        case CANCELLED -> isIdleCancel = !wasScheduled(block, index, events);
        case UNBONDED -> {
          ScaleReader fields = new ScaleReader(event.fields());
          fields.skip(Key.BYTES);
          freed = Amounts.readU128(fields);
        }
        default -> {}
      }
    }
    return new Effects(succeeded, failure, freed, isIdleCancel);
  }

  private static boolean wasScheduled(RemoteBlock block, int index, List<ProgramEvent> events)
      throws InterruptedException {
    return block.parent().read(StorageItem.UPGRADE_AT.key()).isPresent()
        || events.stream()
            .anyMatch(
                each -> each.kind() == ProgramEvent.Kind.SCHEDULED && each.transaction() <= index);
  }
}
