package kestrel.signer;

import java.util.HashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Wish;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** One of a signer's two places for a node: what it waits for, and whether it is there (G3). */
final class Seat {
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * @param mayGoAlone false if the node had not confirmed every ban, so the wish may be for a
   *     descendant of one (G4)
   */
  record Waiting(Wish wish, long sinceMillis, boolean mayGoAlone) {}

  /** How far a node has followed the rounds, and executed the chain. */
  record Height(Position position, long number) {
    static final Height NONE = new Height(Position.ZERO, 0);
  }

  /** G2: so many at once, and then one for each interval. */
  static final class Allowance {
    private final long intervalMillis;
    private final long burstMillis;
    private long fullAtMillis;

    Allowance(int atOnce, long intervalMillis) {
      this.intervalMillis = intervalMillis;
      this.burstMillis = atOnce * intervalMillis;
    }

    boolean take(long nowMillis) {
      long laterMillis = Math.max(fullAtMillis, nowMillis) + intervalMillis;
      if (laterMillis - nowMillis > burstMillis) {
        return false;
      }
      fullAtMillis = laterMillis;
      return true;
    }
  }

  final int index;
  final SequencedMap<Hash, Waiting> wishes = new BoundedMap<>(SignerMessage.KEPT_WISHES);
  final Set<Hash> unconfirmedBans = BoundedMap.newSet(2 * SignerMessage.BANS_PER_NODE);
  final Map<Key, Rejoined> rejoined = new HashMap<>();
  final Allowance positionsAlone;
  final Allowance slotsAlone;

  boolean isConnected;

  /** The last that it told, on any connection. */
  Progress progress = new Progress(false, Position.ZERO, Hash.ZERO, 0);

  /** The number of the block in each of its last wishes, by id, for a consent that comes late. */
  final Map<Hash, Long> wishedNumbers = new BoundedMap<>(4 * SignerMessage.KEPT_WISHES);

  /** The position of its last wish for a vote, and the block of its last prevote or draft. */
  Height wished = Height.NONE;

  /** What it was last told about its partner, on this connection. */
  @Nullable Boolean toldOfPartner;

  private final long patienceMillis;
  private boolean hasToldProgress;
  private long expectedUntilMillis;
  private long absentAtMillis = NEVER;
  private Height owed = Height.NONE;
  private long shownNumber;

  Seat(int index, ChainParams params) {
    this.index = index;
    this.patienceMillis = 2 * params.slotMillis();
    this.positionsAlone = new Allowance(32, params.gossipMillis());
    this.slotsAlone = new Allowance(2, params.slotMillis());
  }

  void connect() {
    isConnected = true;
    toldOfPartner = null;
    wishes.clear();
    unconfirmedBans.clear();
  }

  void disconnect() {
    isConnected = false;
    hasToldProgress = false;
    expectedUntilMillis = 0;
    shownNumber = 0;
    wishes.clear();
    rejoined.clear();
  }

  /** It has no connection, but that may be the signer's fault, so it gets time to dial. */
  void expect(long nowMillis) {
    expectedUntilMillis = nowMillis + patienceMillis;
    absentAtMillis = NEVER;
  }

  void tell(Progress told) {
    progress = told;
    hasToldProgress = true;
  }

  /** A wish of its partner's now waits for it. Once absent, it must catch up with the latest. */
  void awaitAnswer(Height partners, long nowMillis) {
    if (absentAtMillis == NEVER || nowMillis >= absentAtMillis) {
      owed = partners;
    }
    absentAtMillis = Math.min(absentAtMillis, nowMillis + patienceMillis);
  }

  /** A node that executes nothing more can still agree, in round after round, to the old block. */
  void noteAccepted(long number) {
    shownNumber = Math.max(shownNumber, number);
    if (shownNumber >= owed.number() && !owed.position().isAfter(progress.position())) {
      noteAnswer();
    }
  }

  /** Building a draft shows only that its parent was executed. */
  void noteWish(Wish wish) {
    switch (wish) {
      case SignerMessage.WishVote(Ballot ballot, _) -> {
        long number = ballot.target().number();
        boolean isPrevote = ballot.kind() == VoteKind.PREVOTE;
        wished = new Height(ballot.position(), isPrevote ? number : wished.number());
        wishedNumbers.put(wish.id(), number);
        noteAccepted(number);
      }
      case SignerMessage.WishSeal seal -> {
        long number = seal.draft().header().number();
        wished = new Height(wished.position(), number);
        wishedNumbers.put(wish.id(), number);
        noteAccepted(number - 1);
      }
    }
  }

  void noteAnswer() {
    absentAtMillis = NEVER;
  }

  /** While neither is caught up, as when a whole network restarts, each still checks the other. */
  boolean isPresentFor(Seat partner, long nowMillis) {
    if (!hasToldProgress) {
      return nowMillis < expectedUntilMillis;
    }
    return (progress.caughtUp() || !partner.progress.caughtUp()) && nowMillis < absentAtMillis;
  }
}
