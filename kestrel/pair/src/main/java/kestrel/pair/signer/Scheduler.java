package kestrel.pair.signer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Show;
import kestrel.protocol.pair.SignerMessage.ShowBlock;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.pair.SignerMessage.Trial;
import kestrel.protocol.pair.SignerMessage.Tried;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/**
 * Passes wishes and answers between the nodes, and says which wishes may be signed (G11). It has no
 * key, and cannot change a log.
 */
final class Scheduler {
  /** Failing over, a node so far behind its partner must not take the keys' places. */
  private static final int BEHIND_UNITS = 3;

  private static final int MAX_TRIAL_BODIES = 1024;

  /**
   * What one step has come to.
   *
   * @param approved to be signed, with whichever keys the logs allow
   * @param late by node, the wishes whose places were all taken
   */
  record Decisions(List<Wish> approved, Map<Seat, List<Wish>> late, List<Delivery> deliveries) {
    Decisions() {
      this(new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>());
    }
  }

  private final ChainParams params;
  private final boolean failsOver;
  private final Attendance attendance;
  private final Dispute dispute;
  private final Stalls stalls;

  /** By seat. */
  private final List<Frontier> frontiers;

  /** False once none of a wish's keys can sign it any more. */
  private final Predicate<Wish> isSignable;

  private Decisions decisions = new Decisions();
  private Seat drafter;

  /** Time in which the signer ran. What passed while it was held up is no node's fault. */
  private long nowMillis;

  private long lastTimerMillis;
  private long approvedByBoth;
  private long approvedAlone;

  Scheduler(
      ChainParams params,
      Attendance attendance,
      boolean failsOver,
      List<Frontier> frontiers,
      Predicate<Wish> isSignable) {
    this.params = params;
    this.attendance = attendance;
    this.failsOver = failsOver;
    this.frontiers = frontiers;
    this.isSignable = isSignable;
    this.dispute = new Dispute(params);
    this.stalls = new Stalls(params, attendance, dispute);
    this.drafter = attendance.seats().getFirst();
  }

  /** Comes before the inputs of a step. */
  void tick(long timerMillis) {
    long millis = Math.clamp(timerMillis - lastTimerMillis, 0, params.gossipMillis() / 2);
    attendance.noteSilence(timerMillis - lastTimerMillis);
    lastTimerMillis = timerMillis;
    nowMillis += millis;
    attendance.pass(millis, nowMillis, dispute.isOn(nowMillis));
    for (Seat seat : attendance.seats()) {
      stalls.noticeWaiting(seat, millis, nowMillis);
      stalls.noticeUnproved(seat, whatIsUnproved(seat), millis, nowMillis);
    }
  }

  long nowMillis() {
    return nowMillis;
  }

  /** The partner's wishes are passed on anew, since the node has forgotten them. */
  void connected(Seat seat) {
    attendance.connected(seat, nowMillis);
    decisions.deliveries.removeIf(delivery -> delivery.node() == seat.index);
    Seat partner = attendance.partnerOf(seat);
    partner.trial = null;
    for (Seat.Open open : List.copyOf(partner.open.values())) {
      Seat.Open again = passOn(partner, open.wish);
      again.isApproved = open.isApproved;
      again.isConceded = open.isConceded;
    }
  }

  void receive(Seat seat, SignerMessage message) {
    attendance.heard(seat, nowMillis);
    int count = message instanceof ClaimMessage.Read read ? seat.weightOf(read) : 1;
    seat.isFlooding = IntStream.range(0, count).anyMatch(_ -> !seat.messages.take(nowMillis));
    if (seat.isFlooding) {
      attendance.flooded(seat);
    }
    Seat partner = attendance.partnerOf(seat);
    if (message instanceof Progress progress) {
      if (progress.finalizedSlot() > seat.finalizedSlot()) {
        partner.unmetMillis.clear();
        seat.fetchingMillis = 0;
        seat.followedMillis += Math.min(nowMillis - seat.finalizedMillis, params.unitMillis());
        seat.finalizedMillis = nowMillis;
      }
      seat.noteProgress(progress);
      frontierOf(partner).partnerTells(progress, partner.progress);
      attendance.admit();
    } else if (seat.isRunning() && !attendance.isSetAside(seat)) {
      switch (message) {
        case Wish wish -> {
          seat.arrived.put(wish.kind(), wish);
          seat.noteHeight(wish.base().number());
          seat.head = wish.isKeyless() ? wish.base().hash() : seat.head;
        }
        case Answer answer -> answered(seat, answer);
        case Ask ask -> asked(seat, ask);
        case Show show -> shown(seat, show);
        case Trial trial -> passOnTrial(seat, trial);
        case Tried tried -> tried(seat, tried);
        case ClaimMessage.Backers backers
            when !backers.heartbeats().isEmpty() && seat.backers.take(nowMillis) ->
            send(partner, message);
        default -> {}
      }
    }
  }

  /** Does what is due, and hands over all that this step has decided. */
  Decisions finish() {
    if (attendance.chosen() != null) {
      dispute.end();
    }
    for (Seat seat : attendance.seats()) {
      seat.open.values().removeIf(open -> !open.isApproved && !isSignable.test(open.wish));
      stalls.dropOvertakenDraft(seat, nowMillis);
      takeArrivals(seat);
      askForFrontiers(seat);
      if (stalls.askOfObjector(seat) instanceof Ask ask) {
        send(seat, ask);
      }
      approveAlone(seat);
      stalls.noticeBansOfAbsent(seat, nowMillis);
    }
    List<Delivery> standings = attendance.seats().stream().flatMap(this::standingIfDue).toList();
    decisions.deliveries.addAll(0, standings);
    Decisions made = decisions;
    decisions = new Decisions();
    return made;
  }

  SignerStatus status(int keys, int untrustedKeys, int missingKeys, long lackedVotes) {
    List<SignerStatus.Node> nodes =
        attendance.seats().stream()
            .map(seat ->
                new SignerStatus.Node(
                    seat.client,
                    seat.isConnected,
                    seat.isPresent() && seat.isConnected,
                    drafts(seat),
                    seat.equals(attendance.chosen()),
                    seat.finalizedSlot(),
                    seat.lastBans()))
            .toList();
    return new SignerStatus(
        nodes,
        runsOneClient() || nodes.stream().anyMatch(node -> !node.present()),
        keys,
        untrustedKeys,
        missingKeys,
        lackedVotes,
        attendance.seats().stream().mapToLong(seat -> seat.beats.refused()).sum(),
        dispute.text(nowMillis),
        dispute.count(),
        approvedByBoth,
        approvedAlone);
  }

  // Wishes and answers.

  private void takeArrivals(Seat seat) {
    for (Wish wish : List.copyOf(seat.arrived.values())) {
      if (wish instanceof Wish.ToSeal
          ? !isDraftBeingJudged(seat) && seat.drafts.take(nowMillis)
          : seat.ballots.take(nowMillis)) {
        seat.arrived.remove(wish.kind());
        take(seat, wish);
      }
    }
  }

  /** One at a time, or a node could keep its partner at work until that seemed slow. */
  private boolean isDraftBeingJudged(Seat seat) {
    return attendance.partnerOf(seat).isPresent()
        && seat.open.get(Wish.Kind.DRAFT) instanceof Seat.Open draft
        && !draft.isApproved
        && draft.wait == Reply.Wait.WORK;
  }

  private void take(Seat seat, Wish wish) {
    Seat partner = attendance.partnerOf(seat);
    seat.isReturning = false;
    if (seat.changesKey(wish) || seat.isAheadOfItself(wish)) {
      return;
    }
    // A node that would sign for a block no longer refuses it.
    seat.refused.remove(wish.base().hash());
    if (!isSignable.test(wish)) {
      decisions.late.computeIfAbsent(seat, _ -> new ArrayList<>()).add(wish);
    } else if (failsOver) {
      if (!partner.isPresent()
          || partner.finalizedSlot() <= seat.finalizedSlot() + params.slotsIn(BEHIND_UNITS)) {
        approvedAlone += approve(seat, wish);
      }
    } else if (partner.open.get(wish.kind()) instanceof Seat.Open same && isSame(same.wish, wish)) {
      partner.open.remove(wish.kind());
      seat.heldUpMillis.remove(wish.kind());
      seat.open.remove(wish.kind());
      approve(partner, same.wish);
      approvedByBoth += approve(seat, wish);
    } else {
      passOn(seat, wish);
    }
  }

  private static boolean isSame(Wish one, Wish other) {
    return one.id().equals(other.id())
        && !(one instanceof Wish.ToSeal first
            && other instanceof Wish.ToSeal second
            && !first.key().equals(second.key()));
  }

  private Seat.Open passOn(Seat seat, Wish wish) {
    Seat.Open open = new Seat.Open(wish, nowMillis);
    Seat.Open last = seat.open.put(wish.kind(), open);
    if (last == null || !last.id.equals(open.id)) {
      attendance.partnerOf(seat).freshWishes.add(open.id);
    }
    send(attendance.partnerOf(seat), wish);
    return open;
  }

  private void answered(Seat seat, Answer answer) {
    if (seat.freshWishes.contains(answer.id())) {
      seat.graceMillis = 0;
    }
    // What the node wished before this is taken first, so that its last word stands.
    takeArrivals(seat);
    if (answer.reply() == Reply.Wait.BETTER) {
      seat.concede(answer.id());
    }
    Seat wisher = attendance.partnerOf(seat);
    for (Seat.Open open : List.copyOf(wisher.open.values())) {
      if (open.id.equals(answer.id())) {
        if (answer.reply() != Reply.Wait.WORK && answer.reply() != Reply.Wait.BLOCK) {
          seat.heldUpMillis.remove(open.wish.kind());
        }
        switch (answer.reply()) {
          case Reply.Wait wait -> stalls.noteWait(open, wait, nowMillis);
          case Reply.Consent _ -> {
            seat.noteHeight(open.wish.base().number());
            wisher.open.remove(open.wish.kind());
            approvedByBoth += open.isApproved ? 0 : approve(wisher, open.wish);
          }
          case Reply.Refusal refusal -> {
            wisher.open.remove(open.wish.kind());
            refused(seat, open.wish, refusal);
            send(wisher, answer);
          }
        }
      }
    }
  }

  private void asked(Seat seat, Ask ask) {
    if (ask instanceof AskBlock(Hash block)) {
      attendance.asked(seat, block, nowMillis);
    }
    if (seat.asks.take(nowMillis)) {
      seat.unansweredAsks = Math.min(seat.unansweredAsks + 1, 16);
      send(attendance.partnerOf(seat), ask);
      if (ask instanceof AskVotes(long setId)) {
        attendance.partnerOf(seat).noteAskedForVotes(setId, nowMillis);
      }
    }
  }

  private void shown(Seat seat, Show show) {
    Seat partner = attendance.partnerOf(seat);
    frontierOf(partner).partnerShows(show);
    if (seat.progress instanceof Progress told) {
      frontierOf(seat).nodeShows(show, told);
    }
    if (show instanceof ShowBlock(Block block)) {
      seat.noteShown(block.header());
    } else if (show instanceof ShowVotes(List<Vote> votes)) {
      seat.noteShown(votes, frontierOf(seat).followed().members().tolerated());
      seat.askedForVotesMillis = Long.MAX_VALUE;
    }
    boolean isForSigner =
        show instanceof ShowBlock(Block head) && stalls.objectorShows(seat, head.header());
    if (!isForSigner && partner.unansweredAsks > 0) {
      partner.unansweredAsks--;
      if (show instanceof ShowBlock(Block block)) {
        attendance.shown(partner, block.hash(), nowMillis);
      }
      send(partner, show);
    }
  }

  private void refused(Seat seat, Wish wish, Reply.Refusal refusal) {
    attendance.refused(seat);
    attendance.admit();
    if (!refusal.block().equals(wish.id()) && !seat.hasNoRoomForBans()) {
      seat.refused.add(refusal.block());
    }
    dispute.refused(seat, attendance.partnerOf(seat), wish, refusal, nowMillis);
  }

  private void approveAlone(Seat seat) {
    Seat partner = attendance.partnerOf(seat);
    if (seat.isPresent() && !partner.isPresent() && !partner.hasNoRoomForBans()) {
      for (Seat.Open open : seat.open.values()) {
        if (!open.isApproved && isWithinFrontier(seat, open.wish)) {
          approvedAlone += approve(seat, open.wish);
          open.isApproved = true;
        }
      }
    }
  }

  /** Why G12 holds this node back, in words for an operator, or null if it does not. */
  private @Nullable String whatIsUnproved(Seat seat) {
    if (attendance.partnerOf(seat).isPresent()) {
      return null;
    }
    if (seat.owesProof) {
      return "cannot show that its claim is final";
    }
    boolean isWishHeld =
        seat.open.values().stream()
            .anyMatch(open -> !open.wish.isKeyless() && !isWithinFrontier(seat, open.wish));
    return isWishHeld ? "cannot show that its round has begun" : null;
  }

  private boolean isWithinFrontier(Seat seat, Wish wish) {
    return !hasFrontiers()
        || !(wish instanceof Wish.ToVote vote)
        || frontierOf(seat).allows(vote.ballot().position());
  }

  /** G12: a node shows its set, which binds its partner, and when alone it proves its position. */
  private void askForFrontiers(Seat seat) {
    if (isPair() && seat.progress instanceof Progress told && !told.diverged()) {
      Seat partner = attendance.partnerOf(seat);
      if (frontierOf(partner).askOfPartner(nowMillis) instanceof Ask ask) {
        send(seat, ask);
      }
      if (seat.owesProof || (hasFrontiers() && !partner.isPresent())) {
        frontierOf(seat).askOfNode(told, seat.owesProof, nowMillis).forEach(ask -> send(seat, ask));
      }
    }
  }

  /** G13.2: a number that the chain has reached, by some other word than this node's. */
  long borneOutNumber(Seat seat) {
    return Math.max(attendance.partnerOf(seat).height, frontierOf(seat).provedNumber());
  }

  private boolean isPair() {
    return attendance.seats().size() == 2 && attendance.chosen() == null;
  }

  private boolean hasFrontiers() {
    return isPair() && !failsOver;
  }

  private Frontier frontierOf(Seat seat) {
    return frontiers.get(seat.index);
  }

  /**
   * Gives the number of wishes approved. A banned block that others have finalized can be a round's
   * ghost, which needs precommits.
   */
  private int approve(Seat wisher, Wish wish) {
    Hash base = wish.base().hash();
    if (wish.isKeyless()
        || (attendance.partnerOf(wisher).refused.contains(base) && !wisher.hasFinalized(base))) {
      return 0;
    }
    decisions.approved.add(wish);
    attendance.seats().forEach(seat -> seat.unmetMillis.remove(wish.kind()));
    if (wish instanceof Wish.ToSeal) {
      drafter = wisher;
    }
    return 1;
  }

  // Trials.

  /** Only in a dispute, so that a node cannot load its partner with trials unnoticed. */
  private void passOnTrial(Seat seat, Trial whole) {
    if (dispute.isOn(nowMillis) && (seat.trial == null || nowMillis >= seat.trialEndsMillis)) {
      List<Trial.Rooted> bodies = new ArrayList<>();
      long room = 2L * params.maxTransactions();
      for (Trial.Rooted next : whole.bodies()) {
        room -= next.body().size();
        if (room < 0 || bodies.size() == MAX_TRIAL_BODIES) {
          break;
        }
        bodies.add(next);
      }
      Trial trial = new Trial(whole.id(), whole.parent(), whole.slot(), whole.author(), bodies);
      seat.trial = trial;
      seat.trialEndsMillis = nowMillis + params.unitMillis() / 2;
      send(attendance.partnerOf(seat), trial);
    }
  }

  private void tried(Seat seat, Tried tried) {
    Seat sender = attendance.partnerOf(seat);
    if (sender.trial instanceof Trial trial && trial.id() == tried.id()) {
      sender.trial = null;
      send(sender, tried);
      int first = tried.agrees().indexOf(false);
      if (first >= 0 && first < trial.bodies().size()) {
        dispute.differed(sender, seat, trial.bodies().get(first).body(), nowMillis);
      }
    }
  }

  // What the nodes are told.

  private Stream<Delivery> standingIfDue(Seat seat) {
    Seat partner = attendance.partnerOf(seat);
    Pair standing =
        new Pair(partnerState(seat), drafts(seat), partner.lastBans(), dispute.text(nowMillis));
    boolean isDue =
        !standing.equals(seat.told) || nowMillis - seat.toldMillis >= params.unitMillis();
    if (!seat.isConnected || !isDue) {
      return Stream.of();
    }
    seat.told = standing;
    seat.toldMillis = nowMillis;
    return Stream.of(new Delivery(seat.index, standing));
  }

  private Partner partnerState(Seat seat) {
    if (attendance.seats().size() == 1) {
      return Partner.NONE;
    }
    if (!attendance.partnerOf(seat).isPresent()) {
      return Partner.ABSENT;
    }
    if (!seat.isPresent()) {
      return Partner.ALONE;
    }
    return runsOneClient() ? Partner.SAME_CLIENT : Partner.PRESENT;
  }

  /** Two nodes that fail over are not meant to check each other. */
  private boolean runsOneClient() {
    Seat first = attendance.seats().getFirst();
    return !failsOver && first.client.equals(attendance.partnerOf(first).client);
  }

  private boolean drafts(Seat seat) {
    return failsOver
        || (seat.isPresent() && (seat.equals(drafter) || !attendance.partnerOf(seat).isPresent()));
  }

  private void send(Seat seat, SignerMessage message) {
    if (seat.isConnected) {
      decisions.deliveries.add(new Delivery(seat.index, message));
    }
  }
}
