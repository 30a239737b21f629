package kestrel.signer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;

/**
 * Rewrites the files of earlier formats when their folder is opened, so that no other class reads
 * them. Each file is replaced atomically, so a crash only has the next start do it again.
 *
 * <p>Format 1 is that of commit eb5758e0, and format 2 that of 25bae47e. Files that name no format
 * are told apart by which one decodes: a checksum has already ruled out damage.
 */
final class Migrations {
  /** All that a mirror of format 1 knew of a key: its highest vote, and its highest sealed slot. */
  private record Mark(Key key, Position position, int stage, long sealedSlot) {
    private static final List<VoteKind> STAGES =
        List.of(VoteKind.PROPOSAL, VoteKind.PREVOTE, VoteKind.PRECOMMIT);

    static Mark read(ScaleReader in) {
      return new Mark(in.key(), new Position(in.u64(), in.u64()), in.u8(), in.u64());
    }

    boolean isReachedBy(SigningLog log) {
      boolean hasVote =
          !position.isAfter(log.floor())
              || log.isAheadOf(position)
              || STAGES.stream().skip(stage).anyMatch(kind -> log.has(position, kind));
      return hasVote && !log.maySeal(sealedSlot);
    }

    /** A log that is an old copy cannot get its votes back, so a floor stands for them. */
    SigningLog appliedTo(SigningLog log) {
      return isReachedBy(log)
          ? log
          : log.withFloor(position).withSlots(0, List.of(sealedSlot)).withTrust(false);
    }
  }

  /** How a stored history began in formats 1 and 2, which had no terms. */
  private static final String HISTORY_BEFORE_TERMS = "kestrel-signing-log-2";

  private Migrations() {}

  /**
   * Reads a record of a log or a mirror. Opening them writes both anew, so this process meets its
   * own old records once. It goes on meeting those of others that share the mirror's folder.
   */
  static SigningHistory readHistory(ScaleReader in) {
    String format = new String(in.raw(SigningHistory.STORED_FORMAT.length()), US_ASCII);
    return switch (format) {
      case SigningHistory.STORED_FORMAT ->
          new SigningHistory(in.hash(), in.list(SigningHistory.Entry::read));
      case HISTORY_BEFORE_TERMS ->
          new SigningHistory(in.hash(), in.list(SigningHistory.Entry::readBeforeTerm));
      default -> throw new DecodeException("expected " + SigningHistory.STORED_FORMAT);
    };
  }

  /**
   * Makes whole copies for the keys that have only marks of format 1, and says whether there were
   * any. Other processes' files in the folder may be in use, so only this one's is written.
   */
  static boolean upgradeMirror(
      Mirror mirror, Collection<Key> keys, Map<Key, SigningHistory.Entry> logs) throws IOException {
    List<Mark> marks = new ArrayList<>();
    for (MirrorFolder.Source file : mirror.unreadableFiles()) {
      List<Mark> found = marksIn(file.contents());
      if (file.isOfTheseKeys() && found.isEmpty()) {
        return false;
      }
      marks.addAll(found);
    }
    List<SigningHistory.Entry> copies = new ArrayList<>();
    // A crash may have left the marks beside the whole copies.
    boolean isUpgraded = mirror.isDamaged();
    for (Key key : keys) {
      List<Mark> own = marks.stream().filter(mark -> mark.key.equals(key)).toList();
      if (mirror.find(key) instanceof SigningHistory.Entry copy) {
        copies.add(copy);
      } else if (!own.isEmpty()) {
        SigningLog log = logs.containsKey(key) ? logs.get(key).log() : SigningLog.empty(key, false);
        for (Mark mark : own) {
          log = mark.appliedTo(log);
        }
        copies.add(new SigningHistory.Entry(log, false));
        isUpgraded = true;
      }
    }
    if (isUpgraded) {
      mirror.rewrite(copies);
    }
    return isUpgraded;
  }

  /** Format 1 saved no justifications with the rounds. */
  static void upgradeRounds(RecordFile file) throws IOException {
    if (file.read() instanceof RecordFile.Contents contents
        && contents.records().stream().anyMatch(Migrations::lacksProof)) {
      file.rewrite(
          contents.records().stream()
              .map(record -> ScaleReader.decode(record, Migrations::readSave).encode(null))
              .toList());
    }
  }

  /** None, if the file is damaged or of another format. */
  private static List<Mark> marksIn(RecordFile.Contents contents) {
    if (contents.ending() == RecordFile.Ending.DAMAGED) {
      return List.of();
    }
    try {
      return contents.records().stream()
          .flatMap(record -> ScaleReader.decode(record, in -> in.list(Mark::read)).stream())
          .toList();
    } catch (DecodeException _) {
      return List.of();
    }
  }

  private static boolean lacksProof(byte[] record) {
    try {
      if (record[0] != RoundsLog.Save.CHANGED) {
        RoundsLog.Save.decode(record, null);
      }
      return false;
    } catch (DecodeException _) {
      return true;
    }
  }

  private static RoundsLog.Save readSave(ScaleReader in) {
    SavedRounds rounds =
        in.bool()
            ? new SavedRounds(
                in.u64(), Position.read(in), in.list(Vote::read), FinalityProof.GENESIS)
            : null;
    return new RoundsLog.Save(rounds, in.list(RoundsLog.SavedBlock::read));
  }
}
