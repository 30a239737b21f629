package kestrel.signer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.crypto.Key;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.Term;
import org.jspecify.annotations.Nullable;

/** S1 and S10: what the logs become when they are opened beside their mirror. */
final class Opening {
  private final Mirror mirror;
  private final HeldTerms terms;
  private final boolean autoResume;
  private final Consumer<String> warn;

  /** The keys whose superseded logs inherit (S10.1). */
  private final Set<Key> heirs = new HashSet<>();

  Opening(Mirror mirror, HeldTerms terms, boolean autoResume, Consumer<String> warn) {
    this.mirror = mirror;
    this.terms = terms;
    this.autoResume = autoResume;
    this.warn = warn;
  }

  /** Leaves the mirror's term held for each log that stays trusted. */
  List<SigningHistory.Entry> logsOf(Set<Key> keys, Map<Key, SigningHistory.Entry> found)
      throws IOException {
    List<String> names = mirror.names();
    for (Key key : keys) {
      if (found.get(key) instanceof SigningHistory.Entry entry
          && entry.isAtWork()
          && mirror.find(key) instanceof SigningHistory.Entry copy
          && copy.isAtWork()) {
        Claim term = copy.log().term().claim();
        if (!isSuperseded(entry.log(), copy)) {
          terms.tryToTake(key, term);
        } else if (terms.tryToInherit(key, copy.log().term(), names)) {
          heirs.add(key);
        }
      }
    }
    mirror.read(); // The last holder may have signed until a moment ago.
    List<SigningHistory.Entry> opened = new ArrayList<>();
    for (Key key : keys) {
      opened.add(open(key, found.get(key)));
      if (!opened.getLast().isAtWork()) {
        terms.letGo(key, names);
      }
    }
    return opened;
  }

  private SigningHistory.Entry open(Key key, SigningHistory.@Nullable Entry entry) {
    SigningHistory.Entry copy = mirror.find(key);
    SigningLog log = entry == null ? SigningLog.empty(key, false) : entry.log();
    boolean isRetired = entry != null && (entry.retired() || (copy != null && copy.retired()));
    if (entry == null) {
      warn.accept("key " + key.brief() + " had no signing log, and gets an untrusted one");
    }
    if (isRetired) {
      warn.accept("key " + key.brief() + " was exported, and signs nothing here");
    }
    if (entry != null && entry.retired()) {
      // Its mirror may now be another folder's, and a repeated export must not change.
      return entry;
    }
    if (log.trusted() && doubtAbout(log, copy) instanceof String doubt) {
      log = log.withTrust(false);
      warn.accept("the signing log of key " + key.brief() + " is now untrusted: " + doubt);
    }
    if (entry != null && copy != null && isBehind(log, copy)) {
      warn.accept(
          "the signing log of key "
              + key.brief()
              + " was an old copy, or lost its last write, and takes up its mirror");
    }
    SigningLog whole = copy == null ? log : log.joining(copy.log());
    // A trusted log that knew a running process's claim would not give way to it.
    boolean keepsTerm = log.trusted() && !heirs.contains(key);
    return new SigningHistory.Entry(keepsTerm ? whole.withTerm(log.term()) : whole, isRetired);
  }

  private @Nullable String doubtAbout(SigningLog log, SigningHistory.@Nullable Entry copy) {
    if (copy == null || mirror.isDamaged()) {
      return "its mirror is missing or unreadable";
    }
    if (!copy.log().trusted()) {
      return "its mirror says so";
    }
    if (log.conflictWith(copy.log()) != null) {
      return "its mirror has another vote in the place of one of its own";
    }
    if (isSuperseded(log, copy) && !heirs.contains(log.key())) {
      return "its mirror shows that a later process has had the key";
    }
    if (!copy.retired() && terms.lacks(log.key(), copy.log().term().claim())) {
      return "another process is at work with the key, on the same mirror";
    }
    if (mirror.isTorn() && isBehind(log, copy)) {
      return "it is an old copy, and its mirror has lost its last change";
    }
    return autoResume ? null : "auto_resume is off";
  }

  private static boolean isSuperseded(SigningLog log, SigningHistory.Entry copy) {
    Term theirs = copy.log().term();
    return theirs.claim().isGreaterThan(log.term().claim())
        || (isBehind(log, copy) && theirs.later().stream().anyMatch(log.term()::isOvertakenBy));
  }

  private static boolean isBehind(SigningLog log, SigningHistory.Entry copy) {
    return !log.joining(copy.log()).withTerm(log.term()).equals(log);
  }
}
