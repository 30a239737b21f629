package kestrel.node.stake;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.consensus.ConsensusView;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.stake.Reports;
import kestrel.protocol.vote.Equivocation;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/** Tells the {@link Reporter} what consensus has seen. It belongs to the consensus thread. */
public final class StakeWatch {
  private final Reporter reporter;
  private final Executor reporting;
  private final Function<Hash, @Nullable Header> storedHeaders;

  /** Each offender's latest offence, until the headers that its votes name are at hand. */
  private final Map<Key, Equivocation> incomplete = new HashMap<>();

  private long finalizedNumber;
  private long nextLookMillis;

  public StakeWatch(
      Reporter reporter, Executor reporting, Function<Hash, @Nullable Header> storedHeaders) {
    this.reporter = reporter;
    this.reporting = reporting;
    this.storedHeaders = storedHeaders;
  }

  /** The header of a fork is forgotten once finality passes it, so there is no time to lose. */
  public void offended(Equivocation evidence) {
    incomplete.put(evidence.offender(), evidence);
    nextLookMillis = 0;
  }

  /** Call after each event. It looks when F has moved, and otherwise once in each T. */
  public void handled(ConsensusView consensus, long timerMillis) {
    Header finalized = consensus.checkpoint().header();
    if (finalized.number() == finalizedNumber && timerMillis < nextLookMillis) {
      return;
    }
    nextLookMillis = timerMillis + consensus.genesis().params().gossipMillis();
    Set<Key> voting =
        consensus.keyStates().stream()
            .filter(key -> key.isPresent(consensus.isCaughtUp()))
            .map(KeyState::key)
            .collect(toSet());
    Map<Key, Transaction> offences = new HashMap<>();
    for (Equivocation evidence : incomplete.values()) {
      if (reportOf(evidence, consensus) instanceof Transaction report) {
        offences.put(evidence.offender(), report);
      }
    }
    incomplete.keySet().removeAll(offences.keySet());
    if (finalized.number() != finalizedNumber) {
      forgetHopeless(finalized);
    }
    finalizedNumber = finalized.number();
    reporting.execute(() -> reporter.report(finalized, voting, offences));
  }

  /** No header is fetched from below F, nor for the votes of a set that has ended. */
  private void forgetHopeless(Header finalized) {
    incomplete
        .values()
        .removeIf(evidence ->
            evidence instanceof Equivocation.DoubleVote(Vote first, Vote second)
                && (finalized.announcement() != null
                    || Math.max(first.ballot().target().number(), second.ballot().target().number())
                        <= finalized.number()));
  }

  private @Nullable Transaction reportOf(Equivocation evidence, ConsensusView consensus) {
    return switch (evidence) {
      case Equivocation.DoubleBlock(Key offender, Header first, Header second) ->
          Reports.seals(offender, first, second);
      case Equivocation.DoubleVote(Vote first, Vote second) ->
          targetOf(first, consensus) instanceof Header one
                  && targetOf(second, consensus) instanceof Header other
              ? Reports.votes(first, one, second, other)
              : null;
    };
  }

  private @Nullable Header targetOf(Vote vote, ConsensusView consensus) {
    Hash hash = vote.ballot().target().hash();
    Header held = consensus.findHeader(hash);
    return held != null ? held : storedHeaders.apply(hash);
  }
}
