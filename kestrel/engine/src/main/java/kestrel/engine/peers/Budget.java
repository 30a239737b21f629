package kestrel.engine.peers;

/**
 * What a peer can use up. They are kept apart so that a peer whose transactions are refused, or who
 * is downloading the state, still has its votes read at once.
 */
public enum Budget {
  /** Nanoseconds of decoding, searching and checking. A peer in debt is not read. */
  WORK(100_000_000, 2_000_000_000, 200, 400),

  /** Bytes of answers, with the work of making them. A peer in debt waits for its next answer. */
  ANSWERS(56 << 20, 192 << 20, 100, 280),

  /** Transactions, and their KiB, that did not enter the pool. Those beyond it are dropped. */
  REFUSALS(500, 16_384, 400, 1600),

  /** The same for the small transactions that it asked this node to keep in vain (N15). */
  SMALL_COPIES(500, 16_384, 400, 1600),

  /** The same for the large ones. */
  LARGE_COPIES(500, 16_384, 400, 1600),

  /** Pages of copies that it asks for (N15.3). A peer in debt waits for its next. */
  PAGES(10, 50, 100, 200),

  /** Questions about an account's nonce (N15.4). Those beyond it are ignored. */
  NONCES(1000, 4000, 400, 800),

  /** Bytes of the transactions in their answers. The questions of a peer in debt are ignored. */
  KEPT_BYTES(2 << 20, 16 << 20, 100, 200),

  /**
   * KiB of transactions, and of votes that it asked for, sent to the peer. What is beyond it is not
   * sent.
   */
  GOSSIP(2000, 8000, 800, 3200),

  /**
   * New addresses that it names. Those beyond it are ignored, so no peer fills the address book.
   */
  ADDRESSES(1, 256, 400, 6400);

  /** For one connection. */
  final long perSecond;

  final long burst;

  /** What all connections of one address, or of one member, have together, against one's. */
  final int payerPercent;

  /** The same for all the connections that have proved no member's key. */
  final int strangersPercent;

  Budget(long perSecond, long burst, int payerPercent, int strangersPercent) {
    this.perSecond = perSecond;
    this.burst = burst;
    this.payerPercent = payerPercent;
    this.strangersPercent = strangersPercent;
  }
}
