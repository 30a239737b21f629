package lab.ledger;

import kestrel.protocol.block.Header;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.vote.Position;

/**
 * How often a chain holds elections, and how long stake stays locked.
 *
 * @param epochBlocks 0 for a chain whose first set stays for ever
 */
public record Terms(int epochBlocks, long lockSlots) {
  private static final int REPORTS_PER_BLOCK = 100;

  /** That of a full network, which no run outlasts. */
  public static final int FULL_LOCK_SLOTS = 403_200;

  private static final long LAST_SLOT = 999_999_999_999_999L;

  /** With a lock that a test can wait out. */
  public static Terms withShortLock(int epochBlocks) {
    return new Terms(epochBlocks, 4L * epochBlocks);
  }

  /** Whether a slow start or an outage could outlast the lock, and so halt a node (F12). */
  public boolean hasShortLock() {
    return epochBlocks > 0 && lockSlots < FULL_LOCK_SLOTS;
  }

  /** F13: trusts every set of a throw-away chain for good. */
  public static String lastingCheckpoint(Header genesis) {
    long firstSet = Position.first(genesis.hash()).setId();
    return new OperatorCheckpoint(firstSet, genesis.hash(), LAST_SLOT).toString();
  }

  /**
   * What is asked of nodes: the shortest period in which all these seats can answer a roll call.
   */
  public StakeRules rulesFor(int seats) {
    return new StakeRules(Math.max(1, Math.ceilDiv(seats, REPORTS_PER_BLOCK)), lockSlots);
  }
}
