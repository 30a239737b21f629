package lab.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** What the node has said to the emulated network, when, and whether that was right. */
final class Conduct {
  /** A block of the node's, as its first announcement with entries arrived. */
  record Authored(Header header, List<Announce.Entry> entries, long announcedNanos) {}

  private record Duty(Position position, VoteKind stage, Key voter) {}

  /** A block of the emulated network's chain. They finalize block n in round n. */
  private record Decided(BlockId block, long slot, long prevotedNanos, long precommittedNanos) {}

  private final Committee committee;
  private final Timetable timetable;
  private final Map<Long, Decided> chain = new TreeMap<>();
  private final Set<BlockId> valid = new HashSet<>();
  private final Map<BlockId, Long> announcedNanos = new HashMap<>();
  private final Map<BlockId, Long> authoredNanos = new HashMap<>();
  private final Set<BlockId> queued = new HashSet<>();
  private final BlockingQueue<Authored> authored = new LinkedBlockingQueue<>();
  private final Map<Duty, Vote> cast = new HashMap<>();
  private final Map<Ballot, Long> ballotNanos = new HashMap<>();
  private final NavigableMap<Long, Long> finalizedNanos = new TreeMap<>();
  private final Set<BlockId> heads = new HashSet<>();
  private final Set<Challenge> toEcho = new HashSet<>();
  private final Timings pauses = new Timings("emulation_pause");
  private final Hops<Signature> voteHops = new Hops<>("vote_hop");
  private final Hops<BlockId> blockHops = new Hops<>("block_hop");
  private volatile @Nullable RuntimeException failure;
  private long sent;
  private long received;
  private long fetched;

  Conduct(Committee committee, Timetable timetable) {
    this.committee = committee;
    this.timetable = timetable;
    valid.add(committee.genesis().id());
  }

  /** Throws if the message is wrong. */
  synchronized void hear(Message message, long nanos) {
    received += timetable.isMeasuredAt(nanos) ? 1 : 0;
    switch (message) {
      case Votes votes -> {
        for (Vote vote : votes.votes(committee.set())) {
          if (committee.isNodes(vote.voter())) {
            hear(vote, nanos);
          } else {
            voteHops.noteBack(vote.signature(), nanos);
          }
        }
      }
      case Announce announce when committee.isNodes(announce.header()) -> hear(announce, nanos);
      case Announce announce -> blockHops.noteBack(announce.header().id(), nanos);
      case Status status -> hear(status, nanos);
      case Heartbeats all ->
          all.heartbeats().stream()
              .map(Heartbeat::beat)
              .forEach(beat -> toEcho.add(beat.challenge()));
      case GetMissing get when timetable.isMeasuredAt(nanos) -> fetched += get.indices().size();
      default -> {}
    }
  }

  private void hear(Vote vote, long nanos) {
    Ballot ballot = vote.ballot();
    Vote earlier =
        cast.putIfAbsent(new Duty(ballot.position(), ballot.kind().stage(), vote.voter()), vote);
    if (vote.equals(earlier)) {
      return;
    }
    require(vote.isValidlySigned(), "signed a vote wrongly", ballot);
    require(earlier == null, "voted twice", ballot);
    long number = ballot.target().number();
    if (ballot.kind() == VoteKind.PRECOMMIT && number > 0) {
      // A node that is behind may finalize past its round, whose votes then stand for that block
      // (F3).
      boolean isPast = number > ballot.position().round();
      require(
          chain.get(number) instanceof Decided decided
              && decided.block.equals(ballot.target())
              && (isPast ? decided.precommittedNanos : decided.prevotedNanos) <= nanos,
          "precommitted what no quorum had prevoted",
          ballot);
    }
    ballotNanos.merge(ballot, nanos, Math::min);
  }

  private void hear(Announce announce, long nanos) {
    BlockId block = announce.header().id();
    long firstNanos = authoredNanos.merge(block, nanos, Math::min);
    if (announce.entries() instanceof List<Announce.Entry> entries && queued.add(block)) {
      authored.add(new Authored(announce.header(), entries, firstNanos));
    }
  }

  private void hear(Status status, long nanos) {
    BlockId block = status.finalized();
    heads.add(status.head());
    require(
        block.equals(committee.genesis().id())
            || (chain.get(block.number()) instanceof Decided decided
                && decided.block.equals(block)
                && decided.precommittedNanos <= nanos),
        "finalized what no quorum had precommitted",
        block);
    finalizedNanos.merge(block.number(), nanos, Math::min);
  }

  /** The lab has executed it. */
  synchronized void noteValid(Header block) {
    valid.add(block.id());
  }

  /** With the node's own votes, a quorum needs that many fewer of the others'. */
  synchronized void noteRound(Round round) {
    int last = committee.set().threshold() - committee.nodeKeys() - 1;
    Header block = round.block();
    chain.put(
        block.number(),
        new Decided(
            block.id(),
            block.slot(),
            round.prevotes().arrivals().get(last).nanos(),
            round.precommits().arrivals().get(last).nanos()));
  }

  synchronized void noteAnnounced(Header block, long nanos) {
    announcedNanos.put(block.id(), nanos);
    if (timetable.isMeasuredAt(nanos)) {
      blockHops.noteSent(block.id(), nanos);
    }
  }

  synchronized void noteRelayed(List<Round.Arrival> votes, long nanos) {
    if (timetable.isMeasuredAt(nanos)) {
      votes.forEach(vote -> voteHops.noteSent(vote.signature(), nanos));
    }
  }

  synchronized int announced() {
    return announcedNanos.size();
  }

  synchronized void countSent() {
    sent += timetable.isMeasuredAt(System.nanoTime()) ? 1 : 0;
  }

  void notePause(long dueNanos, long nanos) {
    if (timetable.isMeasuredAt(dueNanos)) {
      pauses.add(Timings.millisBetween(dueNanos, nanos));
    }
  }

  /**
   * What the node's heartbeats have carried since the last call. Its keys are admitted so (S14).
   */
  synchronized List<Challenge> takeEchoes() {
    toEcho.remove(new Challenge(0, 0));
    List<Challenge> values = new ArrayList<>(toEcho);
    toEcho.clear();
    return values;
  }

  @Nullable Authored nextAuthored(long untilNanos) throws InterruptedException {
    return authored.poll(untilNanos - System.nanoTime(), NANOSECONDS);
  }

  synchronized long finalizedNumber() {
    return finalizedNanos.isEmpty() ? 0 : finalizedNanos.lastKey();
  }

  void fail(RuntimeException cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  void throwIfFailed() {
    if (failure instanceof RuntimeException cause) {
      throw cause;
    }
  }

  /** A vote may arrive before the block that it names, so this waits until the end. */
  synchronized void requireValidTargets() {
    for (Ballot ballot : ballotNanos.keySet()) {
      require(isSound(ballot.target()), "voted for a block that is not valid", ballot);
    }
    heads.forEach(head -> require(isSound(head), "has a head that is not valid", head));
  }

  /** Of the node's own blocks, any that the lab executes and rejects has already failed the run. */
  private boolean isSound(BlockId block) {
    return valid.contains(block) || authoredNanos.containsKey(block);
  }

  /**
   * A block whose own round had no prevote for it is missed. Its time is then that of the first
   * prevote for a later block, so that missing the slow ones cannot improve the figures.
   */
  synchronized void report(ObjectNode report) {
    NavigableMap<Long, Long> prevotedNanos = new TreeMap<>();
    ballotNanos.forEach((ballot, nanos) -> {
      if (ballot.kind() == VoteKind.PREVOTE
          && chain.get(ballot.target().number()) instanceof Decided decided
          && decided.block.equals(ballot.target())) {
        prevotedNanos.merge(ballot.target().number(), nanos, Math::min);
      }
    });
    Timings prevotes = new Timings("prevote");
    Timings finality = new Timings("finalize");
    List<BlockId> blocks = new ArrayList<>();
    for (Decided decided : chain.values()) {
      if (timetable.isMeasured(decided.slot)
          && announcedNanos.get(decided.block) instanceof Long from) {
        blocks.add(decided.block);
        prevotes.add(millisToFirst(prevotedNanos, decided.block, from));
        finality.add(millisToFirst(finalizedNanos, decided.block, decided.precommittedNanos));
      }
    }
    prevotes.summarize(report);
    report.put("prevotes_missed", missed(blocks, VoteKind.PREVOTE));
    report.put("precommits_missed", missed(blocks, VoteKind.PRECOMMIT));
    prevotes.list(report);
    finality.summarize(report);
    voteHops.summarize(report);
    blockHops.summarize(report);
    double seconds = timetable.measuredSeconds();
    report.put("fetched_with_block_per_s", fetched / seconds);
    report.put("messages_in_per_s", sent / seconds).put("messages_out_per_s", received / seconds);
    pauses.summarize(report);
  }

  private long missed(List<BlockId> blocks, VoteKind kind) {
    return blocks.stream()
        .filter(
            block -> !ballotNanos.containsKey(new Ballot(committee.positionOf(block), kind, block)))
        .count();
  }

  private static double millisToFirst(NavigableMap<Long, Long> nanos, BlockId block, long from) {
    return nanos.tailMap(block.number(), true).values().stream()
        .mapToDouble(at -> Timings.millisBetween(from, at))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static void require(boolean holds, String what, Object about) {
    if (!holds) {
      throw new IllegalStateException("the node " + what + ": " + about);
    }
  }
}
