package kestrel.signer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.BoundedMap;
import kestrel.signer.LogChange.Standing;
import org.jspecify.annotations.Nullable;

/**
 * A signer's only log: what its keys have signed, and the blocks that are banned (G2, G4).
 *
 * <p>Unlike a node's log, a vote here bars only its own position and kind, so that one far ahead
 * locks nothing. Changes take effect at once, and are durable after {@link #commit}.
 */
public final class PairLog implements KeyLogs {
  private final Hash genesisHash;
  private final Set<Key> ownKeys;
  private final Disk disk;
  private final CountedFile file;
  private final List<String> warnings = new ArrayList<>();
  private final List<LogChange> uncommitted = new ArrayList<>();

  private final List<Standing> standings = new ArrayList<>();
  private final Map<Key, Integer> indices = new HashMap<>();

  /** In the order first signed, and again by position. */
  private final SequencedMap<Ballot, BitSet> votes = new LinkedHashMap<>();

  private final Map<Position, List<Ballot>> ballotsAt = new HashMap<>();
  private final Map<Long, BitSet> seals = new TreeMap<>();
  private final List<Set<Hash>> bans =
      List.of(
          BoundedMap.newSet(SignerMessage.BANS_PER_NODE),
          BoundedMap.newSet(SignerMessage.BANS_PER_NODE));

  /** The keys that had no log at opening, though the mirror showed none to be lost. */
  private final Set<Key> newcomers = new TreeSet<>();

  private boolean wasBehindMirror;

  private PairLog(Hash genesisHash, Collection<Key> keys, Disk disk, CountedFile file) {
    this.genesisHash = genesisHash;
    this.ownKeys = new TreeSet<>(keys);
    this.disk = disk;
    this.file = file;
  }

  /**
   * Locks the log, adds the keys that it lacks, and applies S10.
   *
   * @param identity the signer's, which names its file in a mirror folder that others may share
   */
  public static PairLog open(
      Hash genesisHash,
      Collection<Key> keys,
      Key identity,
      Disk disk,
      Disk mirrorDisk,
      boolean autoResume)
      throws SignerException {
    String mirrorName = "signer-" + genesisHash.toString().substring(2, 18) + "-" + identity;
    CountedFile file = new CountedFile(genesisHash, disk, mirrorDisk, mirrorName);
    try {
      if (!disk.lock()) {
        throw new SignerException("another process has locked " + file + "; stop it first");
      }
      try {
        PairLog log = new PairLog(genesisHash, keys, disk, file);
        log.load(autoResume);
        return log;
      } catch (IOException | SignerException e) {
        disk.close();
        throw e;
      }
    } catch (IOException e) {
      throw new SignerException(
          "cannot open " + file + " or its mirror in " + mirrorDisk + ": " + e, e);
    }
  }

  /** What opening found that the operator should hear of, a sentence each. */
  public List<String> warnings() {
    return List.copyOf(warnings);
  }

  /** S2: whether the log or its mirror shows that the chain has run, so that this is no launch. */
  public boolean mayHaveSigned() {
    return wasBehindMirror
        || !votes.isEmpty()
        || !seals.isEmpty()
        || standings.stream().anyMatch(standing -> standing.floor().isAfter(Position.ZERO));
  }

  Hash genesisHash() {
    return genesisHash;
  }

  /** Whether it is one of the signer's keys, and not retired. */
  boolean serves(Key key) {
    return ownKeys.contains(key) && !standing(key).retired();
  }

  List<Key> servedKeys() {
    return ownKeys.stream().filter(this::serves).toList();
  }

  Standing standing(Key key) {
    return standings.get(indexOf(key));
  }

  /** What the key has signed at this ballot's position, of its kind. */
  @Nullable Ballot signedInPlaceOf(Key key, Ballot ballot) {
    for (Ballot signed : ballotsAt.getOrDefault(ballot.position(), List.of())) {
      if (signed.kind() == ballot.kind() && hasSigned(key, signed)) {
        return signed;
      }
    }
    return null;
  }

  boolean hasSigned(Key key, Ballot ballot) {
    return votes.get(ballot) instanceof BitSet keys && keys.get(indexOf(key));
  }

  boolean hasSealed(Key key, long slot) {
    return seals.get(slot) instanceof BitSet keys && keys.get(indexOf(key));
  }

  boolean hasVotesAt(Position position) {
    return ballotsAt.containsKey(position);
  }

  boolean hasSealsAt(long slot) {
    return seals.containsKey(slot);
  }

  /** The oldest first. */
  List<Ballot> lastBallots(int count) {
    return votes.sequencedKeySet().reversed().stream().limit(count).toList().reversed();
  }

  boolean isBanned(Hash block) {
    return bans.stream().anyMatch(banned -> banned.contains(block));
  }

  List<Hash> bans() {
    return bans.stream().flatMap(Set::stream).distinct().toList();
  }

  void recordVote(Ballot ballot, Collection<Key> keys) {
    change(new LogChange.BallotSigned(ballot, indicesOf(keys)));
  }

  void recordSeal(Key key, long slot) {
    change(new LogChange.SlotSealed(slot, indicesOf(List.of(key))));
  }

  /** Raises every key's floors, and forgets what lies at or below them. */
  void raiseFloors(Position floor, long slotFloor) {
    List.copyOf(standings).forEach(standing -> change(standing.raised(floor, slotFloor)));
    votes.keySet().removeIf(ballot -> !ballot.position().isAfter(floor));
    ballotsAt.keySet().removeIf(position -> !position.isAfter(floor));
    seals.keySet().removeIf(slot -> slot <= slotFloor);
  }

  void change(LogChange change) {
    apply(change);
    uncommitted.add(change);
  }

  /** S3. After a failure nobody knows what the disk holds, so the log must not be used again. */
  void commit() throws SignerException {
    try {
      if (!uncommitted.isEmpty()) {
        file.append(uncommitted, this::snapshot);
        uncommitted.clear();
      }
    } catch (IOException e) {
      throw new SignerException("cannot write " + file + " or its mirror: " + e, e);
    }
  }

  @Override
  public List<SigningLog> active() {
    return servedKeys().stream().map(this::logOf).toList();
  }

  @Override
  public SigningHistory export() throws SignerException {
    ownKeys.forEach(key -> change(standing(key).marked(standing(key).trusted(), true)));
    commit();
    return new SigningHistory(
        genesisHash,
        ownKeys.stream().map(key -> new SigningHistory.Entry(logOf(key), true)).toList());
  }

  @Override
  public void importHistory(SigningHistory history) throws SignerException {
    if (!history.genesisHash().equals(genesisHash)) {
      throw new SignerException("the history is of another chain, " + history.genesisHash());
    }
    for (SigningHistory.Entry entry : history.logs()) {
      importLog(entry.log(), entry.retired());
    }
    commit();
  }

  @Override
  public void trust(Collection<Key> keys) throws SignerException {
    keys.forEach(key -> change(standing(key).marked(true, standing(key).retired())));
    commit();
  }

  @Override
  public void close() throws SignerException {
    try {
      disk.close();
    } catch (IOException e) {
      throw new SignerException("cannot unlock " + file + ": " + e, e);
    }
  }

  private void load(boolean autoResume) throws IOException, SignerException {
    file.read().forEach(this::apply);
    wasBehindMirror = file.isBehindMirror();
    String doubt = doubt(autoResume);
    if (doubt != null && standings.stream().anyMatch(Standing::trusted)) {
      warnings.add(file + " is now untrusted: " + doubt);
      standings.replaceAll(standing -> standing.marked(false, standing.retired()));
    }
    for (Key key : ownKeys) {
      if (!indices.containsKey(key)) {
        apply(new Standing(key, false, false, Position.ZERO, 0));
        if (!wasBehindMirror) {
          newcomers.add(key);
        }
      } else if (standing(key).retired()) {
        warnings.add("key " + key.brief() + " was exported, and signs nothing here");
      }
    }
    file.rewrite(snapshot());
  }

  private @Nullable String doubt(boolean autoResume) {
    if (file.lacksMirror()) {
      return "its mirror is missing or unreadable";
    }
    if (file.isBehindMirror()) {
      return "its mirror is ahead of it, so it is an old copy";
    }
    return autoResume ? null : "auto_resume is off";
  }

  /** S11. An untrusted log may have lost votes that are ahead of the file, so it stays so. */
  private void importLog(SigningLog theirs, boolean wasRetired) throws SignerException {
    Key key = theirs.key();
    if (!ownKeys.contains(key)) {
      throw new SignerException("this signer does not have the key " + key + "; add it first");
    }
    boolean trusted =
        theirs.trusted()
            && wasRetired
            && (standing(key).trusted() || newcomers.contains(key))
            && !Watermark.coveredBy(logOf(key)).isAheadOf(Watermark.coveredBy(theirs));
    for (Ballot vote : theirs.votes()) {
      if (signedInPlaceOf(key, vote) instanceof Ballot ours && !ours.equals(vote)) {
        throw new SignerException(
            "the history conflicts with the log of key " + key + " at " + vote.position());
      }
      recordVote(vote, List.of(key));
    }
    theirs.slots().forEach(slot -> recordSeal(key, slot));
    change(standing(key).raised(theirs.floor(), theirs.slotFloor()).marked(trusted, false));
  }

  /** As a node would keep it, with the floor that S3 puts under its highest vote. */
  private SigningLog logOf(Key key) {
    Standing standing = standing(key);
    SigningLog log =
        new SigningLog(
            key,
            standing.trusted(),
            standing.slotFloor(),
            seals.keySet().stream().filter(slot -> hasSealed(key, slot)).toList(),
            standing.floor(),
            votes.keySet().stream().filter(ballot -> hasSigned(key, ballot)).toList());
    return log.withFloor(SigningLog.floorUnder(Watermark.recordedIn(log).position()));
  }

  private void apply(LogChange change) {
    switch (change) {
      case Standing standing when indices.containsKey(standing.key()) ->
          standings.set(indexOf(standing.key()), standing);
      case Standing standing -> {
        indices.put(standing.key(), standings.size());
        standings.add(standing);
      }
      case LogChange.BallotSigned(Ballot ballot, BitSet keys) -> {
        if (!votes.containsKey(ballot)) {
          ballotsAt.computeIfAbsent(ballot.position(), _ -> new ArrayList<>(2)).add(ballot);
        }
        votes.computeIfAbsent(ballot, _ -> new BitSet()).or(keys);
      }
      case LogChange.SlotSealed(long slot, BitSet keys) ->
          seals.computeIfAbsent(slot, _ -> new BitSet()).or(keys);
      case LogChange.Banned(int node, Hash block) -> bans.get(node).add(block);
      case LogChange.BansLifted() -> bans.forEach(Set::clear);
    }
  }

  private List<LogChange> snapshot() {
    List<LogChange> all = new ArrayList<>(standings);
    votes.forEach((ballot, keys) -> all.add(new LogChange.BallotSigned(ballot, keys)));
    seals.forEach((slot, keys) -> all.add(new LogChange.SlotSealed(slot, keys)));
    for (int node = 0; node < bans.size(); node++) {
      for (Hash block : bans.get(node)) {
        all.add(new LogChange.Banned(node, block));
      }
    }
    return all;
  }

  private BitSet indicesOf(Collection<Key> keys) {
    BitSet set = new BitSet();
    keys.forEach(key -> set.set(indexOf(key)));
    return set;
  }

  private int indexOf(Key key) {
    return requireNonNull(indices.get(key), "no log for this key");
  }
}
