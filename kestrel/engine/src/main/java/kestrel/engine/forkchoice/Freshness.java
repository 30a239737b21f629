package kestrel.engine.forkchoice;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.PeerId;

/** S2 and N12: the values that no block made before this process started can echo. */
public final class Freshness {
  /** Enough for five slots of folds, at every hop. */
  private static final int FOLDS_PER_PEER = 256;

  private static final int FORMER_PEERS = 16;

  /** The generation of what is fresh for the process, and for the keys that it started with. */
  public static final int OF_PROCESS = 1;

  /** Far more changes than can come while one key waits for its first echo. */
  private static final int LATER_RUNS = 1024;

  /** S11.1: the generation of each run that was drawn for keys which came later. */
  private final Map<Long, Integer> laterRuns = new BoundedMap<>(LATER_RUNS);

  private int lastGeneration = OF_PROCESS;
  private Challenge challenge;

  /** S13: it follows from the challenge, so each of this process's claims is as good as that. */
  private long run;

  /** By the peer that told of them, so that none can push out another's. */
  private final Map<PeerId, Set<Challenge>> told = new HashMap<>();

  private final Map<PeerId, Set<Challenge>> toldByFormerPeers = new BoundedMap<>(FORMER_PEERS);

  private final Set<Challenge> made = BoundedMap.newSet(FOLDS_PER_PEER);

  private final Set<Hash> reloaded = new HashSet<>();

  public Freshness(Challenge challenge) {
    this.challenge = challenge;
    this.run = Claim.runOf(challenge);
  }

  public Challenge challenge() {
    return challenge;
  }

  public long run() {
    return run;
  }

  /** G8: a value that nobody knew before both this process and that run of its signer began. */
  void renew(Challenge signersRun) {
    challenge = Challenge.fold(List.of(challenge, signersRun));
    run = Claim.runOf(challenge);
    told.clear();
    toldByFormerPeers.clear();
    made.clear();
  }

  /** G13: a signer has drawn this run for the process's claims, and told nobody else. */
  void setRun(long signersChoice) {
    run = signersChoice;
  }

  /**
   * S11.1: keys have come, whose values bear this run. Gives their generation. What is fresh for
   * one generation is so for all the earlier ones.
   */
  public int addRun(long laterRun) {
    laterRuns.put(laterRun, ++lastGeneration);
    return lastGeneration;
  }

  /** Lists the process's challenge with these, and remembers the fold. */
  public Folded foldWith(Collection<Challenge> others) {
    Folded folded = new Folded(Stream.concat(Stream.of(challenge), others.stream()).toList());
    made.add(folded.fold());
    return folded;
  }

  /** Nobody can find a fold without knowing what it folds, so the peer need not be trusted. */
  public void learn(PeerId peer, Folded folded) {
    if (isAmong(folded.challenges())) {
      told.computeIfAbsent(peer, _ -> BoundedMap.newSet(FOLDS_PER_PEER)).add(folded.fold());
    }
  }

  /** A peer that had no room is gone before a block can echo its fold (N5). */
  public void keepForAWhile(PeerId peer) {
    if (told.get(peer) instanceof Set<Challenge> folds) {
      toldByFormerPeers.put(peer, folds);
    }
  }

  public void forget(PeerId peer) {
    told.remove(peer);
  }

  /** A block from the disk is older than this process, even if its challenge was not random. */
  public void noteReloaded(Header header) {
    reloaded.add(header.hash());
  }

  boolean isReloaded(Header header) {
    return reloaded.contains(header.hash());
  }

  int generationOf(Header header) {
    return isReloaded(header) ? 0 : generationOf(header.echo());
  }

  /** The latest generation for which an echo of these would make a block fresh, or else 0. */
  public int generationOf(List<Challenge> values) {
    int latest = isAmong(values) ? OF_PROCESS : 0;
    for (Challenge value : laterRuns.isEmpty() ? List.<Challenge>of() : values) {
      latest = Math.max(latest, laterRuns.getOrDefault(Claim.of(value).run(), 0));
    }
    return latest;
  }

  /** Whether an echo of these would make a block fresh. */
  public boolean isAmong(List<Challenge> values) {
    return values.stream()
        .anyMatch(value ->
            value.equals(challenge)
                || Claim.of(value).run() == run
                || made.contains(value)
                || Stream.concat(told.values().stream(), toldByFormerPeers.values().stream())
                    .anyMatch(folds -> folds.contains(value)));
  }
}
