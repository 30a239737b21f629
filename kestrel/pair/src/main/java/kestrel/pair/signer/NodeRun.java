package kestrel.pair.signer;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import kestrel.crypto.Key;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.signer.KeyChange;

/**
 * The run that the signer has told one node (G8), and what a change of keys does to it (G14). A
 * node goes by a challenge that is as old as its run, and so may resume only keys that are older.
 */
final class NodeRun {
  private final RandomGenerator random;

  /** The keys that have come in this run, until the node has had them admitted. */
  private final Set<Key> unadmitted = new TreeSet<>();

  /**
   * Those that the node had already, and must first be told have gone. A start needs no such word.
   */
  private final Set<Key> comingAnew = new TreeSet<>();

  private Challenge value;
  private boolean hasOffered;
  private boolean hasKeyCome;

  NodeRun(Challenge first, RandomGenerator random) {
    this.value = first;
    this.random = random;
  }

  Challenge value() {
    return value;
  }

  void begin(Challenge next) {
    value = next;
    hasKeyCome = false;
    unadmitted.clear();
    comingAnew.clear();
  }

  void noteOffer() {
    hasOffered = true;
  }

  /** At its next start the node forgets which keys are new to it. */
  void noteConnectionEnded() {
    hasOffered = false;
    if (hasKeyCome) {
      begin(Keys.drawRun(random));
    }
  }

  /** Says whether the node can go on in this run. */
  boolean follow(KeyChange.Result change, Set<Key> before) {
    change.come().stream().filter(before::contains).forEach(comingAnew::add);
    change.gone().forEach(unadmitted::remove);
    unadmitted.addAll(change.come());
    hasKeyCome |= !change.come().isEmpty();
    return hasOffered;
  }

  Set<Key> takeComingAnew() {
    Set<Key> taken = Set.copyOf(comingAnew);
    comingAnew.clear();
    return taken;
  }

  void noteAdmitted(Key key) {
    unadmitted.remove(key);
  }

  boolean awaitsAny(Predicate<Key> such) {
    return unadmitted.stream().anyMatch(such);
  }
}
