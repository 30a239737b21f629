package kestrel.accepted;

import kestrel.execution.Validity;
import org.jspecify.annotations.Nullable;

/** Tells the program's refusals that a transfer to the sender would cure from the rest (R5). */
final class Refusals {
  private Refusals() {}

  static boolean isLackOfFunds(String reason) {
    return reason.equals("account") || reason.equals("fee");
  }

  /** The reason for a refusal that funds would not cure. Null if there is none. */
  static @Nullable String objectionOf(Validity validity) {
    return validity instanceof Validity.Refused(String reason) && !isLackOfFunds(reason)
        ? reason
        : null;
  }
}
