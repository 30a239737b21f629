package kestrel.node.loop;

import java.util.List;
import java.util.Locale;

/**
 * Every thread, or group of like threads, that a node's services run on: how urgent it is, how many
 * there are, and what it may wait for. A group of one runs its tasks in the order given.
 *
 * <p>"Waiting" does not include a lock that is only held while memory is updated.
 */
public enum NodeThread {
  /** Feeds events to the engine, and hands out its effects. */
  CONSENSUS(Priority.DUTY, 1),
  /** Saves rounds and signs, in the order asked (S3). It never writes to the database. */
  SIGN(Priority.DUTY, 1, Wait.DISK),
  /** Stores, forgets and finalizes blocks, in the order asked. */
  DISK(Priority.DUTY, 1, Wait.DISK),
  /** Checks the signatures of peers' votes and heartbeats. */
  VERIFY(Priority.DUTY, Size.perCore(2, 8)),
  /** Checks justifications, which tell a node that is swamped with votes that it is behind. */
  JUSTIFY(Priority.DUTY, 1),
  /** Executes blocks, and writes the report of a divergence. */
  IMPORT(Priority.DUTY, 1, Wait.DISK, Wait.PROGRAM),
  /** Builds this node's blocks, apart from IMPORT so that a backlog never costs a slot. */
  BUILD(Priority.DUTY, 1, Wait.DISK, Wait.PROGRAM, Wait.POOL),

  /** Answers peers' requests for blocks and justifications. */
  SERVE(Priority.SERVICE, 2, Wait.DISK),
  /** Moves the pool along with the head. */
  POOL_FOLLOW(Priority.SERVICE, 1, Wait.DISK, Wait.POOL),
  /** Tells the engine what has entered and left the pool. */
  POOL_NEWS(Priority.SERVICE, 1),
  /** Validates peers' transactions, and gives their copies back. */
  ADMIT(Priority.SERVICE, Size.perTwoCores(1, 8), Wait.DISK, Wait.PROGRAM, Wait.POOL),
  /** Saves clients' transactions and the list of their keepers, and then lets their answers go. */
  SAVER(Priority.SERVICE, 1, Wait.DISK, Wait.POOL),
  /** Lets clients' answers go once a peer keeps their transactions too, or it is too late. */
  COPIES(Priority.SERVICE, 1, Wait.POOL),
  /** Tells RPC subscribers of new heads and changed values. */
  SUBSCRIBERS(Priority.SERVICE, 1, Wait.DISK, Wait.PROGRAM),
  /** Prepares the receipts that tills wait for, while their block is voted on. */
  RECEIPTS(Priority.SERVICE, 1, Wait.DISK),
  /** Answers RPC requests. */
  RPC(Priority.SERVICE, Size.perCore(2, 8), Wait.DISK, Wait.PROGRAM, Wait.POOL, Wait.THREAD),

  /** Signs and pools reports of presence and offences (X12). */
  REPORTS(Priority.SERVICE, 1, Wait.DISK, Wait.PROGRAM, Wait.POOL),

  /** Executes a block that IMPORT would reject again, with no caches, and gives the verdict. */
  CONFIRM(Priority.BACKGROUND, 1, Wait.DISK, Wait.PROGRAM),
  /** Validates pooled transactions again after each head. */
  POOL_CHECK(Priority.BACKGROUND, 1, Wait.DISK, Wait.PROGRAM, Wait.POOL),
  /** Reads bodies ahead of POOL_FOLLOW when the head has moved by many blocks. */
  POOL_LOAD(Priority.BACKGROUND, Size.perCore(1, 8), Wait.DISK),
  /** Answers peers' requests for state and witnesses, which are slow. */
  SERVE_STATE(Priority.BACKGROUND, Size.perTwoCores(1, 4), Wait.DISK, Wait.PROGRAM),
  /** Executes the last blocks again at start, to warm the JIT. */
  WARM_UP(Priority.BACKGROUND, 1, Wait.DISK, Wait.PROGRAM),
  /** Runs a pair's trials (G7). */
  TRIALS(Priority.BACKGROUND, 1, Wait.DISK, Wait.PROGRAM, Wait.POOL),
  /** Writes the report of what a pair disagrees on. */
  DISPUTES(Priority.BACKGROUND, 1, Wait.DISK, Wait.PROGRAM),

  /** Looks for finality that conflicts with this node's (D4). */
  CONFLICTS(Priority.BACKGROUND, 1, Wait.DISK),
  /** Writes a snapshot of F's state, when the operator asks. */
  SNAPSHOT(Priority.BACKGROUND, 1, Wait.DISK),
  /** Fetches an archive's older blocks, on connections of its own. */
  BACKFILL(Priority.BACKGROUND, 1, Wait.DISK),
  /** Writes the shadow's record, evidence and addresses, on which no signature depends. */
  FILES(Priority.BACKGROUND, 1, Wait.DISK);

  /**
   * Becomes the JVM's thread priority, which Linux heeds only under {@code
   * -XX:ThreadPriorityPolicy=1}. What protects a duty everywhere is that it has its own thread.
   */
  public enum Priority {
    /** A vote or a block is late if this is. */
    DUTY(Thread.NORM_PRIORITY),
    /** A peer or a client is waiting. */
    SERVICE(Thread.NORM_PRIORITY - 1),
    BACKGROUND(Thread.MIN_PRIORITY);

    final int ofJvm;

    Priority(int ofJvm) {
      this.ofJvm = ofJvm;
    }
  }

  public enum Wait {
    /** Files, and the store's own writers. */
    DISK,
    /** The on-chain program, or its compiler. */
    PROGRAM,
    /** The transaction pool's locks, which a reorg or a flood can hold for long. */
    POOL,
    /** Another thread of this table, through {@link Threads#call}, which enforces it. */
    THREAD
  }

  private record Size(int coresEach, int least, int most) {
    static Size perCore(int least, int most) {
      return new Size(1, least, most);
    }

    static Size perTwoCores(int least, int most) {
      return new Size(2, least, most);
    }
  }

  private final Priority priority;
  private final Size size;
  private final List<Wait> waits;

  NodeThread(Priority priority, int count, Wait... waits) {
    this(priority, Size.perCore(count, count), waits);
  }

  NodeThread(Priority priority, Size size, Wait... waits) {
    this.priority = priority;
    this.size = size;
    this.waits = List.of(waits);
  }

  public Priority priority() {
    return priority;
  }

  public int count(int cores) {
    return Math.clamp(cores / size.coresEach(), size.least(), size.most());
  }

  public List<Wait> waits() {
    return waits;
  }

  /** As it appears in logs and thread dumps. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
