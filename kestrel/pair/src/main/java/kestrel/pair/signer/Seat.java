package kestrel.pair.signer;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Trial;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** One of a signer's two places for a node. Nothing that a node says can touch the other's. */
final class Seat {
  static final long NO_HEIGHT = -1;

  private static final int MAX_BANS = 16_384;
  private static final int BANS_TOLD = 64;

  private static final int LOOKUPS_IN_MESSAGE = 8;

  /** Several times what a sound node sends for 600 keys. */
  private static final int MESSAGES_IN_TICK = 2048;

  /** A wish that has been passed on, and has had neither consent nor a refusal. */
  static final class Open {
    final Wish wish;
    final Hash id;
    final long sinceMillis;

    /** Null until the partner answers. */
    Reply.@Nullable Wait wait;

    /** It stays open even so, to show when the absent partner keeps up again. */
    boolean isApproved;

    /** Whether the wisher has itself come to prefer another block (G6). */
    boolean isConceded;

    /** The heads of the partner's that the signer has asked for, and not been shown. */
    final Set<Hash> awaitedHeads = new HashSet<>();

    final Set<Hash> askedHeads = new HashSet<>();

    /** Whether the partner has shown a block that beats this draft. */
    boolean isBeaten;

    /** For how long the partner has found a draft early or beaten, and which it last said. */
    long objectedMillis;

    Reply.Wait objection = Reply.Wait.TIME;

    Open(Wish wish, long sinceMillis) {
      this.wish = wish;
      this.id = wish.id();
      this.sinceMillis = sinceMillis;
    }
  }

  final int index;
  final Presence presence;
  final Allowance messages;
  final Allowance ballots;
  final Allowance drafts;
  final Allowance asks;
  final Allowance draws;
  final Allowance backers;
  final SignedBeats beats;
  private int keys;

  /** For each block that it has asked for, until when lacking it is no fault of its own. */
  final Map<Hash, Long> excusedUntilMillis = new BoundedMap<>(16);

  /** The blocks that it has lately asked for and been shown, and when the last new one came. */
  final Set<Hash> fetched = BoundedMap.newSet(1024);

  long fetchedMillis = Long.MIN_VALUE;

  /** For how long fetching has excused it, since its F last rose. */
  long fetchingMillis;

  /** Its last wishes, until its allowance lets them be passed on. */
  final Map<Wish.Kind, Wish> arrived = new EnumMap<>(Wish.Kind.class);

  final Map<Wish.Kind, Open> open = new EnumMap<>(Wish.Kind.class);

  /** For how long its wishes of a kind have met a wait, with nothing signed or finalized. */
  final Map<Wish.Kind, Long> unmetMillis = new EnumMap<>(Wish.Kind.class);

  /** For how long it has held up its partner's wishes of a kind, since it last judged one. */
  final Map<Wish.Kind, Long> heldUpMillis = new EnumMap<>(Wish.Kind.class);

  /** The blocks that it has refused, which its partner must shun (G4). */
  final SequencedSet<Hash> refused = new LinkedHashSet<>();

  private final Map<Hash, Key> draftKeys = new BoundedMap<>(64);

  boolean isConnected;

  /** Whether its last message was over its share. */
  boolean isFlooding;

  /** Null until it has told one on this connection. */
  @Nullable Progress progress;

  /** The target of its last wish with no keys, on this connection (G2). */
  @Nullable Hash head;

  /** The highest block number that it has given as its own, on this connection (G13.3). */
  long height = NO_HEIGHT;

  /** The last F that it has shown. */
  @Nullable Hash shownFinalized;

  /** As it last named itself, on any connection. */
  String client;

  /** When its F last rose. */
  long finalizedMillis;

  /** For how long its F has been rising, past the slot of this run's start, on this connection. */
  long followedMillis;

  /** For how long it has been alone, with a wish or a Rejoined that it has not proved. */
  long unprovedMillis;

  /** Whether it has sent a Rejoined that counts only with a proof, which it has not shown (G8). */
  boolean owesProof;

  /** Whether it connected as absent, and has yet to wish, as it does once it is caught up. */
  boolean isReturning;

  long connectedMillis;

  /** For how much longer its lateness may be the signer's own fault (G10). */
  long graceMillis;

  /** First passed on to it after a silence, so that an answer shows its link to work both ways. */
  final Set<Hash> freshWishes = BoundedMap.newSet(16);

  /** For how long it has been absent, on this connection. */
  long absentMillis;

  /** Its draft whose slot both nodes have finalized, until it has had time to concede it. */
  @Nullable Open overtaken;

  long overtakenMillis;
  long heardMillis;
  int unansweredAsks;

  /** Since when its partner has been waiting to be shown the votes of its set (G5). */
  long askedForVotesMillis = Long.MAX_VALUE;

  /** It may send another Trial from then on, or once this one is answered. */
  long trialEndsMillis;

  @Nullable Trial trial;

  /** What it was last told on this connection, and when. */
  @Nullable Pair told;

  long toldMillis;

  /** Whether {@link #refused} is from an earlier connection, and so perhaps from before a patch. */
  boolean hasOldRefusals;

  Seat(int index, ChainParams params, int keys) {
    this.index = index;
    this.client = "node " + (index + 1);
    this.presence = new Presence(params);
    long tickMillis = params.slotMillis() / 6;
    this.messages = new Allowance(6 * MESSAGES_IN_TICK, MESSAGES_IN_TICK, tickMillis);
    this.ballots = new Allowance(16, 8, tickMillis);
    this.asks = new Allowance(16, 8, tickMillis);
    this.draws = new Allowance(1, 4, params.gossipMillis());
    this.drafts = new Allowance(8, 1, tickMillis);
    this.backers = new Allowance(8, 1, tickMillis);
    this.beats = new SignedBeats(params, keys);
    this.keys = keys;
  }

  /** G9: the signer now has so many keys. */
  void allowFor(int heldKeys) {
    keys = heldKeys;
    beats.allowFor(heldKeys);
  }

  /** G13.2: in messages. Each value costs two hashes for every key. */
  int weightOf(ClaimMessage.Read read) {
    int lookups = read.values().size() * Math.clamp(keys, 1, LOOKUPS_IN_MESSAGE);
    return Math.max(Math.ceilDiv(lookups, LOOKUPS_IN_MESSAGE), 1);
  }

  void disconnect() {
    isConnected = false;
    progress = null;
    head = null;
    height = NO_HEIGHT;
    shownFinalized = null;
    told = null;
    trial = null;
    overtaken = null;
    absentMillis = 0;
    askedForVotesMillis = Long.MAX_VALUE;
    hasOldRefusals = true;
    presence.leave();
    arrived.clear();
    open.clear();
  }

  /** It can always show the votes of its own set, so only those are waited for. */
  void noteAskedForVotes(long setId, long nowMillis) {
    if (progress != null && progress.position().setId() == setId) {
      askedForVotesMillis = Math.min(askedForVotesMillis, nowMillis);
    }
  }

  void noteProgress(Progress told) {
    if (progress != null && progress.position().setId() != told.position().setId()) {
      askedForVotesMillis = Long.MAX_VALUE;
    }
    progress = told;
    client = told.client();
    if (told.finalizedSlot() == 0) {
      noteHeight(0);
    }
  }

  void noteHeight(long number) {
    height = Math.max(height, number);
  }

  void noteShown(Header block) {
    if (hasFinalized(block.hash())) {
      shownFinalized = block.hash();
      noteHeight(block.number());
    }
  }

  /** So many voters may have made their numbers up. No block's number is above its slot. */
  void noteShown(List<Vote> votes, int tolerated) {
    Map<Key, Long> highest = new HashMap<>();
    votes.forEach(vote -> highest.merge(vote.voter(), vote.ballot().target().number(), Math::max));
    highest.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(tolerated)
        .findFirst()
        .ifPresent(number -> noteHeight(Math.min(number, finalizedSlot())));
  }

  /** G6. */
  void concede(Hash draft) {
    if (open.get(Wish.Kind.DRAFT) instanceof Open own && own.id.equals(draft)) {
      own.isConceded = true;
    }
    if (overtaken != null && overtaken.id.equals(draft)) {
      overtaken.isConceded = true;
    }
  }

  /** Then no ban gives way. Instead, nothing more is signed without this node. */
  boolean hasNoRoomForBans() {
    return refused.size() == MAX_BANS;
  }

  List<Hash> lastBans() {
    return refused.reversed().stream().limit(BANS_TOLD).toList().reversed();
  }

  /** Whether it could be present. */
  boolean isRunning() {
    return progress != null && !progress.diverged();
  }

  boolean isPresent() {
    return presence.isPresent();
  }

  long finalizedSlot() {
    return progress == null ? 0 : progress.finalizedSlot();
  }

  /** By either measure, so that a partner that misstates one delays this node by nothing. */
  boolean isLevelWith(Seat partner) {
    return finalizedSlot() >= partner.finalizedSlot()
        || (progress != null && partner.hasFinalized(progress.finalized()));
  }

  /** An answer names a draft by its header alone, so a header may be wished with one key only. */
  boolean changesKey(Wish wish) {
    return wish instanceof Wish.ToSeal seal
        && !draftKeys.computeIfAbsent(seal.id(), _ -> seal.key()).equals(seal.key());
  }

  /** Such a vote, if signed, would bar every round before it. */
  boolean isAheadOfItself(Wish wish) {
    return wish instanceof Wish.ToVote vote
        && progress != null
        && vote.ballot().position().isAfter(progress.position());
  }

  boolean isPast(Position round) {
    return progress != null && progress.position().isAfter(round);
  }

  boolean hasFinalized(Hash block) {
    return progress != null && progress.finalized().equals(block);
  }

  /** Whether the node has yet to get past this wish. */
  boolean stillNeeds(Wish wish) {
    return progress != null
        && switch (wish) {
          case Wish.ToVote vote -> !progress.position().isAfter(vote.ballot().position());
          case Wish.ToSeal seal -> seal.slot() > progress.finalizedSlot();
        };
  }
}
