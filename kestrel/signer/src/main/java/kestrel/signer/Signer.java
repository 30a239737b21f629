package kestrel.signer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.files.Disk;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.stake.Statement;
import kestrel.protocol.stake.StatementSigner;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Hello;
import org.jspecify.annotations.Nullable;

/** Holds the secret keys, and signs only what their logs allow. One thread uses it at a time. */
public final class Signer implements StatementSigner, AutoCloseable {
  /** The messages that need no log (E8), by prefix, with the bytes that follow the genesis hash. */
  private static final Map<String, Integer> STATEMENTS =
      Map.of(
          "tessera/beat",
          73,
          "tessera/word",
          9,
          "tessera/peer",
          32,
          "tessera/draw",
          8,
          "tessera/here",
          36);

  private final Map<Key, SigningKey> secrets;
  private final SlashingProtection logs;
  private final boolean autoResume;
  private @Nullable SignerException failure;

  private Signer(Map<Key, SigningKey> secrets, SlashingProtection logs, boolean autoResume) {
    this.secrets = new ConcurrentSkipListMap<>(secrets);
    this.logs = logs;
    this.autoResume = autoResume;
  }

  /** Locks the logs and applies S10. */
  public static Signer open(
      Hash genesisHash, List<byte[]> seeds, Disk logDisk, Disk mirrorDisk, boolean autoResume)
      throws SignerException {
    Map<Key, SigningKey> secrets = secretsOf(seeds);
    return new Signer(
        secrets,
        SlashingProtection.open(genesisHash, secrets.keySet(), logDisk, mirrorDisk, autoResume),
        autoResume);
  }

  private static Map<Key, SigningKey> secretsOf(List<byte[]> seeds) {
    Map<Key, SigningKey> secrets = new TreeMap<>();
    seeds.stream().map(SigningKey::fromSeed).forEach(secret -> secrets.put(secret.key(), secret));
    return secrets;
  }

  /**
   * S11.1. No order of a key that comes or goes may be carried out afterwards, if it was chosen
   * before.
   *
   * @throws SignerException if it is refused, which changes nothing that may sign; or if a write
   *     fails, after which {@link #hasFailed} is true
   */
  public KeyChange.Result change(KeyChange change) throws SignerException {
    requireWorking();
    try {
      return switch (change) {
        case KeyChange.Add(var seeds, var history) -> add(secretsOf(seeds), history);
        case KeyChange.Generate(var seeds) -> generate(secretsOf(seeds));
        case KeyChange.Export(List<Key> keys, String purpose) -> export(keys, purpose);
        case KeyChange.Look _ -> look();
      };
    } catch (SignerException.WriteFailed e) {
      failure = e;
      throw e;
    }
  }

  /** The same, with what orders have made of those logs since. */
  public KeyChange.Result withPresentLogs(KeyChange.Result result) {
    var present =
        result.history().logs().stream()
            .map(old -> old.retired() ? old : logs.entry(old.log().key()))
            .toList();
    return new KeyChange.Result(
        result.come(),
        result.gone(),
        new SigningHistory(genesisHash(), present, result.history().moves()),
        result.warnings());
  }

  public boolean hasFailed() {
    return failure != null;
  }

  /** As if the process were stopped, given the history, and started, but for these keys alone. */
  private KeyChange.Result add(Map<Key, SigningKey> added, @Nullable SigningHistory history)
      throws SignerException {
    Map<Key, @Nullable SigningLog> before = new TreeMap<>();
    added.keySet().forEach(key -> before.put(key, logOf(key)));
    if (history != null) {
      if (!added.keySet().containsAll(history.keys())) {
        throw new SignerException("the history has a key that does not come with it");
      }
      logs.openMore(added.keySet().stream().filter(key -> !logs.isOpen(key)).toList(), true);
      logs.importHistory(history);
    }
    int warned = logs.warnings().size();
    List<Key> changed =
        added.keySet().stream()
            .filter(key -> before.get(key) == null || !before.get(key).equals(logOf(key)))
            .toList();
    logs.openMore(changed, autoResume);
    secrets.putAll(added);
    return new KeyChange.Result(
        changed.stream().filter(key -> logOf(key) != null).toList(),
        changed.stream().filter(key -> logOf(key) == null).toList(),
        new SigningHistory(genesisHash(), added.keySet().stream().map(logs::entry).toList()),
        logs.takeWarningsAfter(warned));
  }

  /** An empty history that says it is whole trusts no log that has anything in it (S11). */
  private KeyChange.Result generate(Map<Key, SigningKey> made) throws SignerException {
    List<SigningHistory.Entry> empty =
        made.keySet().stream()
            .map(key -> new SigningHistory.Entry(SigningLog.empty(key, true), true))
            .toList();
    return add(made, new SigningHistory(genesisHash(), empty));
  }

  private KeyChange.Result look() {
    var held = logs().stream().map(log -> new SigningHistory.Entry(log, false)).toList();
    return new KeyChange.Result(
        List.of(), List.of(), new SigningHistory(genesisHash(), held), List.of());
  }

  private KeyChange.Result export(List<Key> keys, String purpose) throws SignerException {
    SigningHistory history = logs.export(keys, purpose);
    keys.forEach(secrets::remove);
    return new KeyChange.Result(List.of(), keys, history, List.of());
  }

  /** The public key of a seed. */
  public static Key keyOf(byte[] seed) {
    return SigningKey.fromSeed(seed).key();
  }

  /** The logs of the keys that may sign, for consensus to start from. */
  public List<SigningLog> logs() {
    return logs.active().stream().filter(log -> secrets.containsKey(log.key())).toList();
  }

  /** S13: for each key that may sign. They must not leave this process. */
  public Map<Key, ClaimSecret> claimSecrets() {
    return claimSecrets(logs().stream().map(SigningLog::key).toList());
  }

  public Map<Key, ClaimSecret> claimSecrets(List<Key> keys) {
    Map<Key, ClaimSecret> byKey = new TreeMap<>();
    for (Key key : keys) {
      byKey.put(key, ClaimSecret.of(message -> sign(key, message), genesisHash()));
    }
    return byKey;
  }

  /** Those that it holds, but that have been exported (S11). */
  public List<Key> retiredKeys() {
    return secrets.keySet().stream().filter(key -> logs.entry(key).retired()).toList();
  }

  /** Those that it does not hold, though they have a log here and were never exported. */
  public List<Key> missingKeys() {
    return logs.missingKeys();
  }

  /** Null unless this is one of the keys that may sign. */
  public @Nullable SigningLog logOf(Key key) {
    return secrets.containsKey(key) && !logs.entry(key).retired() ? logs.entry(key).log() : null;
  }

  /** Whether {@link #carryOut} would take this order. */
  public boolean allows(SigningRequest order) {
    return logOf(order.key()) instanceof SigningLog log && objectionTo(order, log) == null;
  }

  public Hash genesisHash() {
    return logs.genesisHash();
  }

  /** Every key's log in S11's form, without retiring any. */
  public SigningHistory history() {
    return logs.history();
  }

  /** Whether a log or the mirror knows of any vote or seal on this chain. */
  public boolean hasEverSigned() {
    return logs.hasEverSigned();
  }

  /** What opening the logs found that the operator should hear of. */
  public List<String> warnings() {
    return logs.warnings();
  }

  /**
   * Checks every order, makes all their changes durable together, and only then gives the
   * signatures.
   *
   * @throws SignerException if any order is refused, which changes nothing; or if a write fails,
   *     after which every call throws
   */
  public SigningResult carryOut(List<SigningRequest> orders) throws SignerException {
    requireWorking();
    Map<Key, SigningLog> changed = new TreeMap<>();
    for (SigningRequest order : orders) {
      SigningLog before = changed.getOrDefault(order.key(), activeLog(order.key()));
      String objection = objectionTo(order, before);
      if (objection != null) {
        throw new SignerException("refused " + order + ": " + objection);
      }
      SigningLog after = before.after(order);
      if (!after.equals(before)) {
        changed.put(order.key(), after);
      }
    }
    return changed.isEmpty() ? sign(orders) : recordAndSign(changed.values(), orders);
  }

  /** N3: each key's word that it runs on the node with this identity, in key order. */
  public List<Hello.Proof> peerProofs(Key identity) throws SignerException {
    requireWorking();
    byte[] message = Hello.Proof.message(logs.genesisHash(), identity);
    return logs().stream()
        .map(log -> new Hello.Proof(log.key(), sign(log.key(), message)))
        .toList();
  }

  /** Any thread may ask for this, since it needs no log. */
  @Override
  public Optional<Signature> sign(Key key, Statement statement) {
    return Optional.ofNullable(secrets.get(key))
        .map(secret -> secret.sign(statement.message(logs.genesisHash())));
  }

  /** G9: null unless the message is one that needs no log, so that it can be no vote or seal. */
  public @Nullable Signature signStatement(Key key, byte[] message) {
    for (Map.Entry<String, Integer> kind : STATEMENTS.entrySet()) {
      byte[] start = new ScaleWriter().ascii(kind.getKey()).hash(genesisHash()).toBytes();
      if (logOf(key) != null
          && message.length == start.length + kind.getValue()
          && Arrays.equals(message, 0, start.length, start, 0, start.length)
          && !(Beat.isMessage(message) && vouchesFalsely(key, message, start.length))) {
        return sign(key, message);
      }
    }
    return null;
  }

  @Override
  public void close() throws SignerException {
    failure = new SignerException("the signer is closed");
    logs.close();
  }

  /** S8.1: a node may not yet have been told how far the key has voted. */
  private boolean vouchesFalsely(Key key, byte[] message, int offset) {
    try {
      Beat beat =
          ScaleReader.decode(Arrays.copyOfRange(message, offset, message.length), Beat::read);
      return beat.standing() != Beat.Standing.UNTRUSTED
          && logs.entry(key).log().isAheadOf(beat.position());
    } catch (DecodeException noHeartbeat) {
      return true;
    }
  }

  private void requireWorking() throws SignerException {
    if (failure != null) {
      throw new SignerException(
          "signing has stopped until a restart: " + failure.getMessage(), failure);
    }
  }

  private SigningLog activeLog(Key key) throws SignerException {
    if (!(logOf(key) instanceof SigningLog log)) {
      throw new SignerException("refused to sign with " + key + ", which is unknown or retired");
    }
    return log;
  }

  private @Nullable String objectionTo(SigningRequest order, SigningLog log) {
    return switch (order) {
      case SigningRequest.Cast _, SigningRequest.Seal _ when !log.trusted() ->
          "the log is untrusted";
      case SigningRequest.Cast(_, Ballot vote) when !isNew(vote, log) ->
          "the log has such a vote, or a later one (S3)";
      case SigningRequest.Repeat(_, Ballot vote) when !log.votes().contains(vote) ->
          "the log has no such vote";
      case SigningRequest.Seal(_, UnsealedHeader header, _)
          when header.slot() <= log.slotFloor() || log.slots().contains(header.slot()) ->
          "the key may have sealed that slot already (S4)";
      case SigningRequest.SignBeat(_, Beat beat)
          when !log.trusted() && beat.standing() != Beat.Standing.UNTRUSTED ->
          "the log is untrusted";
      default -> null;
    };
  }

  /**
   * S3, on purpose not by {@link SigningLog#maySign}: consensus chooses its votes by that, and a
   * guard that shared a mistake with it would stop nothing.
   */
  private static boolean isNew(Ballot vote, SigningLog log) {
    for (Ballot earlier : log.votes()) {
      int order = vote.position().compareTo(earlier.position());
      if (order < 0 || (order == 0 && vote.kind().stage() == earlier.kind().stage())) {
        return false;
      }
    }
    return vote.position().compareTo(log.floor()) > 0;
  }

  /** After a failed sync nobody knows what the disk holds, so there is no second try. */
  private SigningResult recordAndSign(Collection<SigningLog> changed, List<SigningRequest> orders)
      throws SignerException {
    failure = new SignerException("a write was interrupted");
    try {
      SigningResult signatures = logs.record(changed, () -> sign(orders));
      failure = null;
      return signatures;
    } catch (SignerException e) {
      failure = e;
      throw e;
    }
  }

  private SigningResult sign(List<SigningRequest> orders) {
    List<Vote> cast = new ArrayList<>();
    List<Vote> repeated = new ArrayList<>();
    List<Header> sealed = new ArrayList<>();
    List<Heartbeat> heartbeats = new ArrayList<>();
    List<Word> words = new ArrayList<>();
    for (SigningRequest order : orders) {
      switch (order) {
        case SigningRequest.Cast(Key key, Ballot ballot) -> cast.add(vote(key, ballot));
        case SigningRequest.Repeat(Key key, Ballot ballot) -> repeated.add(vote(key, ballot));
        case SigningRequest.Seal(Key key, UnsealedHeader header, _) ->
            sealed.add(header.seal(sign(key, header.sealMessage())));
        case SigningRequest.SignBeat(Key key, Beat beat) ->
            heartbeats.add(new Heartbeat(beat, key, sign(key, beat.message(logs.genesisHash()))));
        case SigningRequest.SignWord(Key key, long slot, boolean isAble) ->
            words.add(
                new Word(slot, isAble, key, sign(key, Word.message(genesisHash(), slot, isAble))));
        case SigningRequest.Trust _,
            SigningRequest.LogClaim _,
            SigningRequest.BeginTerm _,
            SigningRequest.LowerTerm _,
            SigningRequest.Distrust _ -> {}
      }
    }
    return new SigningResult(cast, repeated, sealed, heartbeats, words);
  }

  private Vote vote(Key key, Ballot ballot) {
    return new Vote(ballot, key, sign(key, ballot.encode()));
  }

  private Signature sign(Key key, byte[] message) {
    return requireNonNull(secrets.get(key)).sign(message);
  }
}
