package kestrel.signer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Ballot;
import org.jspecify.annotations.Nullable;

/**
 * The durable logs of one node's keys (S1) with their mirror (S10), and an operator's commands on
 * them (S11). It holds no secret. Opening it takes the lock, so a running process carries the
 * commands out itself.
 *
 * <p>Damage to the newest change looks like a write torn by a power cut, and is dropped like one.
 * That is safe because a lost vote or seal shows in the mirror, and a change that takes trust away
 * is always written as a snapshot.
 */
public final class SlashingProtection implements AutoCloseable {
  static final String FILE = "signing.log";

  private final Hash genesisHash;
  private final Set<Key> keys;
  private final Disk disk;
  private final Disk mirrorDisk;
  private final RecordFile file;
  private final Map<Key, SigningHistory.Entry> entries = new TreeMap<>();
  private final List<String> warnings = new ArrayList<>();
  private Mirror mirror;

  private SlashingProtection(Hash genesisHash, Set<Key> keys, Disk disk, Disk mirrorDisk)
      throws IOException, SignerException {
    this.genesisHash = genesisHash;
    this.keys = keys;
    this.disk = disk;
    this.mirrorDisk = mirrorDisk;
    this.file = new RecordFile(disk, FILE);
    RecordFile.Contents contents = file.read();
    if (contents != null) {
      load(contents);
    }
    this.mirror = readMirror(mirrorDisk, genesisHash, Set.copyOf(keys), entries);
    if (contents != null && (contents.ending() == RecordFile.Ending.TORN || mirror.isTorn())) {
      warnings.add(
          "the last change to "
              + file
              + " or its mirror was half written or damaged, and is dropped");
    }
  }

  private static Mirror readMirror(
      Disk disk, Hash genesisHash, Set<Key> keys, Map<Key, SigningHistory.Entry> entries)
      throws IOException {
    Mirror found = new Mirror(disk, genesisHash, keys);
    boolean isUpgraded = Migrations.upgradeMirror(found, new TreeSet<>(keys), entries);
    return isUpgraded ? new Mirror(disk, genesisHash, keys) : found;
  }

  /** Locks the logs, creates those that are missing, and applies S10. */
  public static SlashingProtection open(
      Hash genesisHash, Collection<Key> keys, Disk disk, Disk mirrorDisk, boolean autoResume)
      throws SignerException {
    try {
      if (!disk.lock()) {
        throw new SignerException.Locked(
            "another process has locked the signing log in " + disk + "; stop it first");
      }
      try {
        SlashingProtection logs =
            new SlashingProtection(genesisHash, new TreeSet<>(keys), disk, mirrorDisk);
        logs.takeUpMirror(logs.keys, autoResume);
        return logs;
      } catch (IOException | SignerException e) {
        disk.close();
        throw e;
      }
    } catch (IOException e) {
      throw new SignerException(
          "cannot open the signing log in " + disk + " or its mirror in " + mirrorDisk + ": " + e,
          e);
    }
  }

  private void takeUpMirror(Collection<Key> opened, boolean autoResume) throws IOException {
    opened.forEach(key -> checkAtStart(key, autoResume));
    rewrite(
        own()
            .filter(entry ->
                opened.contains(entry.log().key())
                    ? !entry.retired() && !standsBack(entry)
                    : isAtWork(entry))
            .toList());
  }

  /** S11.1: applies S10 to these keys as a start would, and changes no other key's log. */
  void openMore(Collection<Key> opened, boolean autoResume) throws SignerException {
    if (opened.isEmpty()) {
      return;
    }
    try {
      Mirror earlier = mirror;
      keys.addAll(opened);
      mirror = readMirror(mirrorDisk, genesisHash, Set.copyOf(keys), entries);
      takeUpMirror(opened, autoResume);
      mirror.supersede(earlier);
    } catch (IOException e) {
      throw writeFailure(e);
    }
  }

  /** Whether S10 has been applied to this key's log. */
  boolean isOpen(Key key) {
    return keys.contains(key);
  }

  /** The logs of the keys that may sign: those that are not retired. */
  public List<SigningLog> active() {
    return own().filter(entry -> !entry.retired()).map(SigningHistory.Entry::log).toList();
  }

  /** What opening found that the operator should hear of, a sentence each. */
  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  /** Gives those that came after the first so many, and forgets all. */
  List<String> takeWarningsAfter(int count) {
    List<String> later = List.copyOf(warnings.subList(count, warnings.size()));
    warnings.clear();
    return later;
  }

  /** Durably retires the keys, and then gives their history. */
  public SigningHistory export() throws SignerException {
    return export(keys, KeyMoves.Move.PLAIN);
  }

  /**
   * The same for only these. It may be repeated, even for a key that the node no longer has. But a
   * log that was retired for another purpose has given its trust away, and comes without it.
   */
  public SigningHistory export(Collection<Key> named, String purpose) throws SignerException {
    for (Key key : named) {
      if (!keys.contains(key) && !(entries.containsKey(key) && entry(key).retired())) {
        throw new SignerException("this node does not have the key " + key);
      }
    }
    List<SigningHistory.Entry> retiring =
        active().stream()
            .filter(log -> named.contains(log.key()))
            .map(log -> new SigningHistory.Entry(log, true))
            .toList();
    KeyMoves moves = readMoves();
    Map<Key, KeyMoves.Move> begun = new TreeMap<>();
    for (Key key : retiring.isEmpty() ? List.<Key>of() : named) {
      KeyMoves.Move last = moves.of(key);
      if (!entry(key).retired()) {
        begun.put(key, new KeyMoves.Move(last.count() + 1, purpose));
      } else if (purpose.equals(last.purpose())) {
        begun.put(key, new KeyMoves.Move(last.count(), null)); // This export repeats none.
      }
    }
    put(retiring);
    try {
      moves.save(begun);
      // The mirror first, since the next opening then finishes what a crash cuts short (S10).
      mirror.rewrite(retiring.stream().filter(entry -> !standsBack(entry)).toList());
      file.rewrite(snapshot());
    } catch (IOException e) {
      throw writeFailure(e);
    }
    Map<Key, KeyMoves.Move> told = new TreeMap<>();
    named.forEach(key -> told.put(key, moves.of(key)));
    List<SigningHistory.Entry> logs = new ArrayList<>();
    told.forEach((key, move) -> {
      SigningLog log = entry(key).log();
      boolean isTrusted = log.trusted() && purpose.equals(move.purpose());
      logs.add(new SigningHistory.Entry(log.withTrust(isTrusted), true));
    });
    return new SigningHistory(genesisHash, logs, told);
  }

  private KeyMoves readMoves() throws SignerException {
    try {
      return new KeyMoves(disk);
    } catch (IOException e) {
      throw new SignerException("cannot read the keys' moves in " + disk + ": " + e, e);
    }
  }

  /** The logs as they stand, without retiring them. */
  public SigningHistory history() {
    return new SigningHistory(genesisHash, own().toList());
  }

  /**
   * S11. Every key in the file must be one of this node's, or it would have no mirror. A key that
   * has left again since the file was written stays retired, and its own last export gives no
   * trust.
   */
  public void importHistory(SigningHistory history) throws SignerException {
    if (!history.genesisHash().equals(genesisHash)) {
      throw new SignerException("the history is of another chain, " + history.genesisHash());
    }
    KeyMoves moves = readMoves();
    Map<Key, KeyMoves.Move> ended = new TreeMap<>();
    Map<Key, SigningHistory.Entry> merged = new TreeMap<>();
    for (SigningHistory.Entry theirs : history.logs()) {
      Key key = theirs.log().key();
      if (!keys.contains(key)) {
        throw new SignerException("this node does not have the key " + key + "; add it first");
      }
      SigningHistory.Entry ours = merged.getOrDefault(key, entry(key));
      SigningLog both = merge(ours.log(), theirs);
      long count = moves.of(key).count();
      KeyMoves.Move move = history.moves().get(key);
      boolean isNoNewer =
          ours.retired()
              && move != null
              && move.count() <= count
              && ours.log().joining(theirs.log()).equals(ours.log());
      if (isNoNewer && move != null && move.count() < count) {
        continue;
      }
      SigningLog woken = both.withTrust(both.trusted() && !isNoNewer);
      merged.put(key, hasImported(ours, theirs) ? ours : new SigningHistory.Entry(woken, false));
      ended.put(key, new KeyMoves.Move(Math.max(count, move == null ? 0 : move.count()), null));
    }
    replace(merged.values(), next -> isOrWasAtWork(next) || !standsBack(next));
    try {
      moves.save(ended);
    } catch (IOException e) {
      throw writeFailure(e);
    }
  }

  /** S1: keys that were just generated get trusted logs. */
  public void trust(Collection<Key> trusted) throws SignerException {
    trust(trusted, 0);
  }

  /**
   * S10's explicit command, which can cause double signing. The operator's word outweighs the
   * claims in the node's blocks, which would otherwise fence the keys or take the trust away again.
   */
  public void trust(Collection<Key> trusted, long highestBlockNumber) throws SignerException {
    List<SigningHistory.Entry> changed = new ArrayList<>();
    for (Key key : trusted) {
      SigningLog log = entry(key).log().withTrust(true);
      Term term = log.term().raisedTo(Claim.aboveAllIn(highestBlockNumber));
      if (!entry(key).retired()) {
        changed.add(new SigningHistory.Entry(log.withTerm(term), false));
      }
    }
    replace(changed);
  }

  /** C5: puts logs in place as they are. */
  public void install(Collection<SigningLog> logs) throws SignerException {
    replace(logs.stream().map(log -> new SigningHistory.Entry(log, false)).toList());
  }

  @Override
  public void close() throws SignerException {
    try {
      disk.close();
    } catch (IOException e) {
      throw new SignerException("cannot unlock the signing log in " + disk + ": " + e, e);
    }
  }

  List<Key> missingKeys() {
    return entries.keySet().stream()
        .filter(key -> !keys.contains(key) && !entry(key).retired())
        .toList();
  }

  boolean hasEverSigned() {
    return own()
        .map(SigningHistory.Entry::log)
        .anyMatch(
            log -> !log.withTerm(Term.NONE).equals(SigningLog.empty(log.key(), log.trusted())));
  }

  Hash genesisHash() {
    return genesisHash;
  }

  SigningHistory.Entry entry(Key key) {
    return requireNonNull(entries.get(key), "no log for this key");
  }

  /**
   * S1: makes the change durable in the log and the mirror. A crash may leave either of them ahead
   * by a vote or a seal, and the next start takes up both (S10).
   *
   * @param meanwhile its result is given only once both are durable
   */
  <T> T record(Collection<SigningLog> logs, Supplier<T> meanwhile) throws SignerException {
    List<SigningHistory.Entry> changed =
        logs.stream().map(log -> new SigningHistory.Entry(log, false)).toList();
    if (logs.stream().anyMatch(log -> !log.trusted() && entry(log.key()).log().trusted())) {
      replace(changed);
      return meanwhile.get();
    }
    // A term or a claim that only the mirror had would look like another machine's.
    boolean isLogFirst =
        logs.stream().anyMatch(log -> !log.term().equals(entry(log.key()).log().term()));
    List<SigningHistory.Entry> mirrored = changed.stream().filter(this::isOrWasAtWork).toList();
    put(changed);
    CompletableFuture<Void> both =
        begin(
            disk,
            () -> file.append(new SigningHistory(genesisHash, changed).encode(), this::snapshot));
    if (!mirrored.isEmpty()) {
      Write copy = () -> mirror.append(mirrored, this::atWork);
      both =
          isLogFirst
              ? both.thenCompose(_ -> begin(mirrorDisk, copy))
              : CompletableFuture.allOf(both, begin(mirrorDisk, copy));
    }
    T result = meanwhile.get();
    try {
      both.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw writeFailure(cause);
      }
      throw e;
    }
    return result;
  }

  private interface Write {
    void run() throws IOException;
  }

  private static CompletableFuture<Void> begin(Disk on, Write write) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            write.run();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        on::begin);
  }

  private void load(RecordFile.Contents contents) throws SignerException {
    try {
      if (contents.ending() == RecordFile.Ending.DAMAGED) {
        throw new DecodeException("a checksum is wrong");
      }
      for (byte[] record : contents.records()) {
        SigningHistory history = ScaleReader.decode(record, Migrations::readHistory);
        if (!history.genesisHash().equals(genesisHash)) {
          throw new SignerException(file + " belongs to another chain, " + history.genesisHash());
        }
        put(history.logs());
      }
    } catch (DecodeException e) {
      throw new SignerException(
          "%s is damaged (%s). Unless its keys were moved to another node, delete it: they will then vote once a new block is final"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  /** S1 and S10. */
  private void checkAtStart(Key key, boolean autoResume) {
    SigningHistory.Entry entry = entries.get(key);
    SigningHistory.Entry copy = mirror.find(key);
    SigningLog log = entry == null ? SigningLog.empty(key, false) : entry.log();
    boolean isRetired = entry != null && (entry.retired() || (copy != null && copy.retired()));
    if (entry == null) {
      warnings.add("key " + key.brief() + " had no signing log, and gets an untrusted one");
    }
    if (isRetired) {
      warnings.add("key " + key.brief() + " was exported, and signs nothing here");
    }
    if (entry != null && entry.retired()) {
      return; // Its mirror may now be another folder's, and a repeated export must not change.
    }
    if (log.trusted() && doubtAbout(log, copy, autoResume) instanceof String doubt) {
      log = log.withTrust(false);
      warnings.add("the signing log of key " + key.brief() + " is now untrusted: " + doubt);
    }
    if (entry != null && copy != null && isBehind(log, copy)) {
      warnings.add(
          "the signing log of key "
              + key.brief()
              + " was an old copy, or lost its last write, and takes up its mirror");
    }
    SigningLog whole = copy == null ? log : log.joining(copy.log());
    // A trusted log that knew another process's claim would not give way to it.
    entries.put(
        key,
        new SigningHistory.Entry(log.trusted() ? whole.withTerm(log.term()) : whole, isRetired));
  }

  private @Nullable String doubtAbout(
      SigningLog log, SigningHistory.@Nullable Entry copy, boolean autoResume) {
    if (copy == null || mirror.isDamaged()) {
      return "its mirror is missing or unreadable";
    }
    if (!copy.log().trusted()) {
      return "its mirror says so";
    }
    if (log.conflictWith(copy.log()) != null) {
      return "its mirror has another vote in the place of one of its own";
    }
    Term theirs = copy.log().term();
    boolean hasFallen =
        log.term().claim().isGreaterThan(theirs.claim())
            && copy.log().reached().isAfter(log.reached());
    if (theirs.claim().isGreaterThan(log.term().claim())
        || hasFallen
        || (isBehind(log, copy) && theirs.later().stream().anyMatch(log.term()::isOvertakenBy))) {
      return "its mirror shows that a later process has had the key";
    }
    if (mirror.isTorn() && isBehind(log, copy)) {
      return "it is an old copy, and its mirror has lost its last change";
    }
    return autoResume ? null : "auto_resume is off";
  }

  private static boolean isBehind(SigningLog log, SigningHistory.Entry copy) {
    return !log.joining(copy.log()).withTerm(log.term()).equals(log);
  }

  /** S11: an import may be repeated after the key has gone to work. */
  private static boolean hasImported(SigningHistory.Entry ours, SigningHistory.Entry theirs) {
    SigningLog log = ours.log();
    return isAtWork(ours)
        && theirs.retired()
        && (theirs.log().trusted() || log.term().claim().isGreaterThan(theirs.log().term().claim()))
        && log.joining(theirs.log()).equals(log);
  }

  private static SigningLog merge(SigningLog ours, SigningHistory.Entry imported)
      throws SignerException {
    SigningLog theirs = imported.log();
    if (ours.conflictWith(theirs) instanceof Ballot vote) {
      throw new SignerException(
          "the history conflicts with the log of key " + ours.key() + " at " + vote.position());
    }
    SigningLog both = theirs.joining(ours);
    boolean isLatest =
        both.floor().equals(theirs.floor())
            && both.votes().equals(theirs.votes())
            && ours.slots().stream().noneMatch(theirs::maySeal);
    return both.withTrust(theirs.trusted() && imported.retired() && isLatest);
  }

  private Stream<SigningHistory.Entry> own() {
    return keys.stream().map(this::entry);
  }

  private List<SigningHistory.Entry> atWork() {
    return own().filter(SlashingProtection::isAtWork).toList();
  }

  private static boolean isAtWork(SigningHistory.Entry entry) {
    return entry.log().trusted() && !entry.retired();
  }

  /** S10: an untrusted log leaves alone a copy that may be another data folder's. */
  private boolean standsBack(SigningHistory.Entry entry) {
    return !entry.log().trusted()
        && !mirror.isDamaged()
        && mirror.find(entry.log().key()) instanceof SigningHistory.Entry copy
        && isAtWork(copy);
  }

  private boolean isOrWasAtWork(SigningHistory.Entry next) {
    return isAtWork(next) || isAtWork(entry(next.log().key()));
  }

  private void put(Collection<SigningHistory.Entry> changed) {
    changed.forEach(entry -> entries.put(entry.log().key(), entry));
  }

  private void replace(Collection<SigningHistory.Entry> changed) throws SignerException {
    replace(changed, this::isOrWasAtWork);
  }

  private void replace(
      Collection<SigningHistory.Entry> changed, Predicate<SigningHistory.Entry> isMirrored)
      throws SignerException {
    List<SigningHistory.Entry> mirrored = changed.stream().filter(isMirrored).toList();
    put(changed);
    try {
      rewrite(Stream.concat(mirrored.stream(), atWork().stream()).toList());
    } catch (IOException e) {
      throw writeFailure(e);
    }
  }

  private void rewrite(List<SigningHistory.Entry> mirrored) throws IOException {
    file.rewrite(snapshot());
    mirror.rewrite(mirrored);
  }

  private byte[] snapshot() {
    return new SigningHistory(genesisHash, List.copyOf(entries.values())).encode();
  }

  private SignerException writeFailure(IOException cause) {
    return new SignerException.WriteFailed(
        "cannot write " + file + " or its mirror: " + cause, cause);
  }
}
