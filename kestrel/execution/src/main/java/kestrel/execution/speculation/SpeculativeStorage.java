package kestrel.execution.speculation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.execution.host.KnownKey;
import kestrel.execution.host.Storage;
import kestrel.execution.host.StorageOverlay;
import kestrel.execution.speculation.CallRecording.Access;
import kestrel.execution.speculation.CallRecording.Kind;
import kestrel.sandbox.Abort;
import org.jspecify.annotations.Nullable;

/**
 * Storage for one transaction's speculation, which notes every access. It does not wait for a value
 * that is on the disk, but guesses it, so that the call goes on to name its other keys, and leaves
 * the lookup for its caller. It charges no toll and no skip, which a replay adds.
 */
final class SpeculativeStorage implements Storage {
  /** They are searched one by one. A call that makes more is left to the real run. */
  private static final int MAX_ACCESSES = 512;

  private static final int STILL_ADMITTING = -1;

  private final ReadCache state;
  private final @Nullable StorageOverlay soFar;
  private final List<ReadCache.Unfinished> unfinished;
  private final List<Access> accesses = new ArrayList<>();
  private int callStart;
  private boolean guessed;

  /** How many of the accesses are admit's, once it has ended. */
  private int admitted;

  /**
   * @param soFar the block's writes, for a speculation on the block's own thread. They are only
   *     read.
   */
  SpeculativeStorage(
      ReadCache state, @Nullable StorageOverlay soFar, List<ReadCache.Unfinished> unfinished) {
    this.state = state;
    this.soFar = soFar;
    this.admitted = soFar == null ? STILL_ADMITTING : 0;
    this.unfinished = unfinished;
  }

  /** Whether any of its answers was only a guess. */
  boolean hasGuessed() {
    return guessed;
  }

  void endAdmit() {
    admitted = accesses.size();
  }

  /** Leaves what is now at the keys that admit wrote for the sender's next speculation. */
  void passOn() {
    for (Access access : accesses.subList(0, admitted)) {
      if (access.kind() == Kind.WRITE
          && lastAccess(access.key()) instanceof Access last
          && last.known() != null
          && last.value() != null) {
        state.speculationLeft(last.known().key(), last.value());
      }
    }
  }

  List<Access> since(int mark) {
    return List.copyOf(accesses.subList(mark, accesses.size()));
  }

  @Override
  public byte @Nullable [] get(byte[] key, Meter meter) {
    if (lastAccess(key) instanceof Access last) {
      return note(Kind.GET, key, last.value(), last.known());
    }
    if (soFar != null && soFar.isWritten(key)) {
      return note(Kind.GET, key, soFar.get(key, Meter.FREE), null);
    }
    KnownKey known = state.approach(key, true, unfinished);
    if (known == null) {
      return note(Kind.GET, key, guess(key), null);
    }
    byte[] likely = admitted == STILL_ADMITTING ? state.likelyValueOf(known) : known.value();
    return note(Kind.GET, key, likely, known);
  }

  /**
   * Keys of one length tend to hold one kind of value, and a call goes further on one than none.
   */
  private byte @Nullable [] guess(byte[] key) {
    guessed = true;
    for (Access access : accesses) {
      if (access.kind() == Kind.GET && access.key().length == key.length) {
        return access.value();
      }
    }
    return null;
  }

  @Override
  public void set(byte[] key, byte[] value, Meter meter) {
    write(key, value);
  }

  @Override
  public void clear(byte[] key, Meter meter) {
    write(key, null);
  }

  /** It overlooks all writes, which seldom lie just ahead of it. */
  @Override
  public byte @Nullable [] nextKey(byte[] key, Meter meter) {
    return note(Kind.NEXT_KEY, key, state.nextKey(key), null);
  }

  /** Each call, run or replayed, starts with this. */
  @Override
  public int mark() {
    callStart = accesses.size();
    return callStart;
  }

  @Override
  public void undoTo(int mark) {
    accesses.subList(mark, accesses.size()).clear();
  }

  private void write(byte[] key, byte @Nullable [] value) {
    Access last = lastAccess(key);
    // The toll and the new root will need this key's path.
    note(
        Kind.WRITE,
        key,
        value,
        last != null ? last.known() : state.approach(key, false, unfinished));
  }

  private byte @Nullable [] note(
      Kind kind, byte[] key, byte @Nullable [] value, @Nullable KnownKey known) {
    Abort.unless(accesses.size() - callStart < MAX_ACCESSES);
    accesses.add(new Access(kind, known == null ? key : known.key().bytes(), value, known));
    return value;
  }

  private @Nullable Access lastAccess(byte[] key) {
    for (int i = accesses.size() - 1; i >= 0; i--) {
      Access access = accesses.get(i);
      if (access.kind() != Kind.NEXT_KEY && Arrays.equals(access.key(), key)) {
        return access;
      }
    }
    return null;
  }
}
