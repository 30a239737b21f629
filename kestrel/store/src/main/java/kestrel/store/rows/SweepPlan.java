package kestrel.store.rows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Which files a sweep merges: the most dead first, since they free most for what they cost. */
final class SweepPlan {
  /** Files are merged until at most this share of all their bytes is dead. */
  private static final double MAX_DEAD_SHARE = 0.25;

  /**
   * Or until so much more is, but never over half. On 10 million accounts that about halves what
   * merging writes, and on a large state it is little room.
   */
  private static final long SPARE_BYTES = 1L << 30;

  /** A file this dead is cheap to rewrite, so it need not wait until room is short. */
  private static final double CHEAP_DEAD_SHARE = 0.95;

  /** A merged file is this many times as large as the least update that gets a file. */
  private static final int MERGED_SIZE = 8;

  private SweepPlan() {}

  /**
   * The files of each group are to become one. A file with no dead row is in none: the database may
   * not name it yet.
   */
  static List<List<RowFile>> groups(List<RowFile> files, int filesWanted, int fileBytes) {
    long bytes = files.stream().mapToLong(RowFile::bytes).sum();
    long dead = files.stream().mapToLong(RowFile::deadBytes).sum();
    int left = files.size();
    List<List<RowFile>> groups = new ArrayList<>();
    long room = 0;
    for (RowFile file :
        files.stream().sorted(Comparator.comparingDouble(RowFile::deadShare).reversed()).toList()) {
      boolean isDue =
          dead > Math.min(bytes * MAX_DEAD_SHARE + SPARE_BYTES, bytes / 2.0)
              || file.deadShare() >= CHEAP_DEAD_SHARE
              || (left > filesWanted && file.deadShare() >= MAX_DEAD_SHARE);
      if (!isDue || file.deadBytes() == 0) {
        break;
      }
      if (room <= 0) {
        groups.add(new ArrayList<>());
        room = (long) MERGED_SIZE * fileBytes;
      }
      groups.getLast().add(file);
      room -= file.liveBytes();
      dead -= file.deadBytes();
      bytes -= file.deadBytes();
      left--;
    }
    return groups;
  }
}
