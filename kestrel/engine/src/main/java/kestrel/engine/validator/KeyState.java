package kestrel.engine.validator;

import kestrel.crypto.Key;
import kestrel.protocol.signing.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Where one of the node's own keys stands (S2, S6, S13).
 *
 * @param passing it is a member that only passes in this round (S8.1)
 * @param contested it is not admitted, and has just heard a twin (S6.2)
 * @param claim the one that it is making
 */
public record KeyState(
    Key key,
    boolean member,
    boolean trusted,
    boolean voting,
    boolean passing,
    boolean contested,
    Tenure tenure,
    @Nullable Claim claim) {

  /** S8.1: whether its votes can finalize a block, so that an operator may count on it. */
  public boolean votesInEarnest() {
    return voting && trusted && !passing;
  }

  /**
   * X12: whether it tells the program that it could take a seat. A candidate does not wait to be
   * admitted, since among peers that carry no claims only a member can be (N12.1).
   */
  public boolean isPresent(boolean isCaughtUp) {
    return voting || (!member && claim != null && isCaughtUp);
  }
}
