package kestrel.engine.validator;

import java.util.List;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/** This process's claim to one key, and what the chain says of other processes' (S13 to S15). */
final class Claimant {
  final ClaimSource secret;
  final QuietWatch quiet;
  final Lease lease;
  final CountedClaims counted;

  /** The last heartbeat that has been read for withdrawals (S15.1). */
  long readSerial;

  private final ChainParams params;

  private long run;
  private @Nullable Claim claim;
  private @Nullable Position anchor;
  private boolean isAdmitted;
  private boolean hasBeenAdmitted;
  private boolean hasBeenVoting;

  /** S15.1: the last claim that it gave up for good. */
  private Claim withdrawn = Claim.ZERO;

  Claimant(ClaimSource secret, long run, ChainParams params, long timerMillis) {
    this.secret = secret;
    this.run = run;
    this.params = params;
    this.counted = new CountedClaims(secret::countedBy);
    this.quiet = new QuietWatch(params, timerMillis);
    this.lease = new Lease(params);
  }

  /** G13: it has read nothing above F, and has no claim. */
  void startAnew() {
    drop();
    withdrawn = Claim.ZERO;
    readSerial = 0;
    counted.forgetAll();
  }

  void setRun(long signersChoice) {
    run = signersChoice;
  }

  @Nullable Claim claim() {
    return claim;
  }

  boolean isAdmitted() {
    return isAdmitted;
  }

  /** S13.1. */
  boolean isFenced(LiveBlock block, Term term) {
    for (Claim other : counted.inChainOf(block)) {
      if (other.run() != run
          && (isAdmitted ? other.isGreaterThan(term.claim()) : term.isOvertakenBy(other))) {
        return true;
      }
    }
    return false;
  }

  /** S15: whether F's move to this block shows that the log may lack what the key has signed. */
  boolean isOvertakenBy(LiveBlock nextFinalized, Term term) {
    return counted.anyAboveFinalized(nextFinalized, other -> isOvertakenBy(other, term));
  }

  boolean isOvertakenBy(Claim other, Term term) {
    return other.run() != run && term.isOvertakenBy(other);
  }

  void noteOvertaken() {
    if (hasBeenAdmitted) {
      quiet.noteReplaced();
    }
  }

  /** S13.2: whether it has no claim, and one on this head would be its greatest. */
  boolean couldDrawOn(LiveBlock head, Claim term) {
    Claim next = new Claim(head.number(), run, 0);
    return !isAdmitted
        && claim == null
        && next.isGreaterThan(term)
        && next.isGreaterThan(withdrawn);
  }

  @Nullable Claim drawOn(LiveBlock head) {
    claim = secret.claim(head.number(), run);
    return claim;
  }

  /** Whether this block's chain counts a greater claim than the one that it is making. */
  boolean isBeatenIn(LiveBlock block) {
    List<Claim> inChain = counted.inChainOf(block);
    return claim != null && !inChain.isEmpty() && inChain.getLast().isGreaterThan(claim);
  }

  boolean hasLapsedAt(LiveBlock head) {
    return claim != null && !isCountedIn(head) && !claim.mayCountIn(head.number() + 1, params);
  }

  boolean isCountedIn(LiveBlock block) {
    return claim != null && counted.inChainOf(block).contains(claim);
  }

  void drop() {
    claim = null;
    anchor = null;
  }

  /** S14: F has moved to this block, which was marked at that position. */
  void noteFinalized(LiveBlock finalized, Position mark) {
    noteFinalized(counted.inChainOf(finalized), mark);
  }

  void noteFinalized(List<Claim> inChain, Position mark) {
    if (anchor == null && claim != null && inChain.contains(claim)) {
      anchor = mark;
    }
  }

  /** S14: the floor with which the key may now be admitted, or null if it may not. */
  @Nullable Position admissibleAt(Position position, LiveBlock finalized) {
    return anchor != null && position.isAfter(anchor) && !isBeatenIn(finalized) ? anchor : null;
  }

  void admit() {
    drop();
    isAdmitted = true;
    hasBeenAdmitted = true;
    quiet.noteAdmitted();
  }

  boolean hasBeenVoting() {
    return hasBeenVoting;
  }

  void noteVoting() {
    hasBeenVoting = true;
  }

  void noteSilent(long timerMillis) {
    isAdmitted = false;
    quiet.beginAgain(timerMillis);
    lease.forgetWait();
  }

  /**
   * S15.1: gives up every claim that it has drawn, if it has had no use of them. Says whether it
   * did. None is drawn again, so nobody is ever admitted by one.
   */
  boolean withdraw(Term term, long timerMillis) {
    if (hasBeenVoting
        || anchor != null
        || !(term.latestOf(run) instanceof Claim latest && latest.isGreaterThan(withdrawn))) {
      return false;
    }
    withdrawn = latest;
    drop();
    quiet.beginAgain(timerMillis);
    return true;
  }

  /**
   * What it has for a heartbeat to carry: its claim, or else a withdrawal that may still matter.
   */
  @Nullable Challenge message(LiveBlock finalized, Term term) {
    if (claim != null) {
      return claim.toChallenge();
    }
    boolean isWithdrawing =
        withdrawn.equals(term.latestOf(run))
            && finalized.number() < withdrawn.base() + 2 * Claim.window(params);
    return isWithdrawing ? secret.withdrawalOf(withdrawn) : null;
  }
}
