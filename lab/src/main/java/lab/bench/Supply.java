package lab.bench;

import java.util.Locale;

/** How the emulated network's votes, blocks and payments reach the node. */
enum Supply {
  /**
   * As the spec has it, among as many peers as a validator of 600 has. Each peer sends what the
   * node's Wants ask for, and shows the rest.
   */
  MESH(34, 34, 20, 50),

  /**
   * The least that any protocol could cost: everything once, whole and unasked, from one peer. Four
   * take turns, a slot each, since a node limits the work that one may cause.
   */
  FEED(12, 4, 10, 10);

  final int peers;

  /** The first so many follow votes. */
  final int relays;

  final int voteTickMillis;
  final int paymentTickMillis;

  Supply(int peers, int relays, int voteTickMillis, int paymentTickMillis) {
    this.peers = peers;
    this.relays = relays;
    this.voteTickMillis = voteTickMillis;
    this.paymentTickMillis = paymentTickMillis;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
