package kestrel.engine.validator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/**
 * A key that a signer holds (G2). An order to sign is only a wish, so the log here changes when the
 * signer says what it has signed, for this node or for its partner.
 */
public final class SharedValidator extends LocalValidator {

  /** What this node has wished for since it last had a reason to wish again. */
  private final Set<Ballot> wished = new HashSet<>();

  /** Only the signer can tell a twin's heartbeat from the partner's (G8.1). */
  private final Predicate<Beat> isStrangers;

  /** Of the highest vote that the signer has told of, which the log here may not have yet. */
  private Position reached = Position.ZERO;

  /** The highest number that a vote of the signer's log names, as told on this connection. */
  private long highestVoted;

  /** G13.1: the finalized chain may hold a claim that nobody has read for the signer's log. */
  private boolean isUnchecked = true;

  /** G14: it has come since the node's start, and so stays unchecked until it is admitted. */
  private boolean hasCome;

  /** The claim that last admitted the key on this node, since the node's start. */
  private Claim ownTerm = Claim.ZERO;

  /** The timer at the node's last start (G13). */
  private long startedMillis;

  private Term signersTerm = Term.NONE;

  /** The greatest final claim that the signer's log did not know, until the key is admitted. */
  private @Nullable Claim overtaker;

  public SharedValidator(
      Key key, ChainParams params, Predicate<Beat> isStrangers, ClaimSource signer) {
    super(SigningLog.empty(key, false), params, new Claimant(signer, 0, params, 0));
    this.isStrangers = isStrangers;
  }

  public boolean isVoting() {
    return voting;
  }

  /** G8: the signer's word on its log. Says whether the key has become unchecked (G13.1). */
  public boolean adopt(boolean isTrusted, boolean isNewRun) {
    if (isNewRun) {
      reached = Position.ZERO;
    }
    boolean isNews = isTrusted && !log.trusted() && !voting && !hasCome;
    isUnchecked |= isNews;
    log = log.withTrust(isTrusted);
    return isNews;
  }

  /** The signer may be another, or have an older log. */
  public void noteNewConnection() {
    highestVoted = 0;
  }

  /** G13: the key becomes silent, and forgets what it has read. */
  public void start(long timerMillis) {
    ownTerm = Claim.ZERO;
    signersTerm = Term.NONE;
    startedMillis = timerMillis;
    isUnchecked = true;
    hasCome = false;
    silence(timerMillis);
    claimant.startAnew();
  }

  /** G14: the signer has been given this key, and the node has not started anew. */
  public void come(long timerMillis) {
    start(timerMillis);
    hasCome = true;
  }

  /** G13. */
  public void adopt(long run, Term term, Claim covered) {
    claimant.setRun(run);
    signersTerm = term;
    if (overtaker != null && !term.isOvertakenBy(overtaker)) {
      overtaker = null;
      isOvertaken = false;
    }
    updateTerm();
    if (isAdmitted() && covered.equals(ownTerm)) {
      claimant.lease.skipWait();
    }
  }

  /** The signer has found a claim of this key in some block. */
  public void readAgain() {
    claimant.counted.readAgain();
  }

  /**
   * S14 and S15, once the signer has read the blocks by which F has moved. Says whether they count
   * a claim that the log does not know.
   */
  public boolean noteFinalized(List<Header> blocks, Position mark, long timerMillis) {
    List<Claim> counted =
        blocks.stream().flatMap(block -> claimant.secret.countedBy(block).stream()).toList();
    boolean hasGivenWay = giveWayTo(counted, timerMillis);
    if (hasGivenWay) {
      claimant.noteOvertaken();
    }
    claimant.noteFinalized(claimant.counted.settle(counted), mark);
    return hasGivenWay;
  }

  /** The same for claims of the backlog, by which the key is neither replaced nor anchored. */
  public boolean noteBacklog(List<Claim> counted, long timerMillis) {
    if (!isUnchecked || hasCome) {
      return false;
    }
    claimant.counted.settle(counted);
    return giveWayTo(counted, timerMillis);
  }

  private boolean giveWayTo(List<Claim> counted, long timerMillis) {
    Claim greatest =
        counted.stream()
            .filter(other -> claimant.isOvertakenBy(other, signersTerm.raisedTo(ownTerm)))
            .max(Claim.ORDER)
            .orElse(null);
    if (greatest != null) {
      overtaker = greatest;
      isOvertaken = true;
      silence(timerMillis);
    }
    return greatest != null;
  }

  /** A pair's node starts anew once it is overtaken, and so forgets the block that fenced it. */
  @Override
  public @Nullable Claim overtaker() {
    return overtaker;
  }

  /** The term may be the partner's claim, which this node is never shown (G13). */
  @Override
  boolean isTermBorneOutBy(LiveBlock block) {
    return true;
  }

  /** Only the signer can read claims, and it does so after F has moved. */
  @Override
  boolean mustGiveWayBefore(LiveBlock next) {
    return false;
  }

  /** The key hears of F once the signer has read its blocks. */
  @Override
  void noteFinalized(LiveBlock finalized, Position mark) {}

  @Override
  long listeningSinceMillis(long nodeStartedMillis) {
    return startedMillis;
  }

  @Override
  boolean isToldOfLaunch() {
    return false;
  }

  @Override
  public boolean isFenced(LiveBlock block) {
    return super.isFenced(block);
  }

  /** The signer's term may be a lying partner's, and must not keep this node from the key. */
  @Override
  Claim termToPass() {
    return ownTerm;
  }

  /** A claim between its own and its partner's has admitted a process that it must give way to. */
  private void updateTerm() {
    Term term = isAdmitted() ? new Term(ownTerm, signersTerm.later()) : signersTerm;
    log = log.withTerm(term.raisedTo(ownTerm));
  }

  public void noteSigned(Ballot ballot) {
    log = log.after(new SigningRequest.Cast(key, ballot));
  }

  public void noteReached(Ballot ballot) {
    reached = ballot.position().isAfter(reached) ? ballot.position() : reached;
    highestVoted = Math.max(highestVoted, ballot.target().number());
  }

  /** The number above which blocks have yet to be read for this key, if any are. */
  public long readUpTo() {
    return isUnchecked && !hasCome && log.trusted()
        ? signersTerm.readUpTo(highestVoted)
        : Long.MAX_VALUE;
  }

  /** The backlog is read above this number. The node may lack the header that has it. */
  public void noteReadAbove(long number, boolean isLacking) {
    isUnchecked &= hasCome || (number > readUpTo() && !(isLacking && number <= highestVoted));
  }

  @Override
  boolean isTrusted() {
    return super.isTrusted() && !isUnchecked;
  }

  public void noteSealed(long slot, long finalizedSlot) {
    log = log.withSlots(finalizedSlot, List.of(slot));
  }

  public void wishAgain() {
    wished.clear();
  }

  /** Whether S14 has made it voting, and the signer has yet to agree (G8). */
  public boolean awaitsTrust() {
    return voting && !log.trusted();
  }

  @Override
  void setVoting(boolean nowVoting) {
    super.setVoting(nowVoting);
    updateTerm();
  }

  @Override
  boolean isAheadOf(Position position) {
    return reached.isAfter(position) || super.isAheadOf(position);
  }

  @Override
  boolean mayCast(Ballot ballot) {
    return super.mayCast(ballot) && !wished.contains(ballot);
  }

  @Override
  boolean isTwins(Beat beat) {
    return isStrangers.test(beat) && super.isTwins(beat);
  }

  @Override
  void record(SigningRequest order) {
    if (order instanceof SigningRequest.Cast(_, Ballot ballot)) {
      wished.add(ballot);
    } else if (order instanceof SigningRequest.Trust trust) {
      log = log.withFloor(trust.floor());
    } else if (order instanceof SigningRequest.BeginTerm(_, Claim claim)) {
      ownTerm = claim;
      overtaker = null;
      isUnchecked = false;
      hasCome = false;
    }
  }
}
