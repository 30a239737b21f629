package kestrel.node.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.ListedKeeper;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.node.config.Config;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The file, outside the data folder, that names the peers which keep this node's copies (R5.4).
 * Each version of it has a new stamp, which is first saved in the accepted file. So data that lacks
 * the list's stamp is old.
 */
public final class KeeperList {
  /**
   * A version that is yet to be written.
   *
   * @param stamps the accepted file must hold these first
   * @param write says whether the list is now durable
   */
  record Draft(List<Long> stamps, BooleanSupplier write) {}

  private static final Logger log = LoggerFactory.getLogger(KeeperList.class);

  /** Every file in the folder that is named so is a list. */
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{32}");

  private static final int PAST_KEEPERS = 4;

  private final Disk outside;
  private final Hash genesis;
  private final Path data;
  private final RandomGenerator random = new SecureRandom();
  private final RecordFile list;
  private final CopyName name;
  private final List<Address> named;

  // What the lists said at the start.
  private final Set<ListedKeeper> listed = new LinkedHashSet<>();
  private final Set<ListedKeeper> awaited = new LinkedHashSet<>();
  private final List<RecordFile> awaitedBy = new ArrayList<>();
  private final Queue<String> superseded = new ArrayDeque<>();
  private boolean isUpToDate;

  /** Of the last version: its listed keepers, and then its past ones. */
  private List<ListedKeeper> known = List.of();

  private long stamp = random.nextLong();

  /** Nothing may be appended after a torn record. */
  private boolean isFileWhole;

  private boolean hasFailed;

  /** Decides whom the node must ask at this start (R5.5). It changes no list. */
  public KeeperList(
      Disk outside,
      Hash genesis,
      Path data,
      CopyName name,
      List<Address> named,
      List<Long> stampsInData) {
    this.outside = outside;
    this.genesis = genesis;
    this.data = data;
    this.name = name;
    this.named = named;
    this.list = new RecordFile(outside, fileName(genesis, data));
    named.forEach(each -> awaited.add(new ListedKeeper(null, each, true, name)));
    List<String> files = listsInFolder();
    if (files.remove(fileName(genesis, data))) {
      readOwn(stampsInData);
    }
    if (!isUpToDate) {
      files.forEach(each -> readIfFormer(each, stampsInData));
    }
    listed.addAll(awaited);
  }

  /** Whether the node's own list shows that its keepers may have what its data lacks. */
  public static boolean showsOld(Disk outside, Hash genesis, Path data, List<Long> stampsInData) {
    try {
      ListVersion own = ListVersion.lastIn(new RecordFile(outside, fileName(genesis, data)));
      return !own.listed().isEmpty() && !stampsInData.contains(own.stamp());
    } catch (IOException _) {
      return false;
    }
  }

  /** Nodes may share the folder, and only its path tells a lost data folder from another's. */
  static String fileName(Hash genesis, Path data) {
    byte[] both = new ScaleWriter().hash(genesis).raw(data.toString().getBytes(UTF_8)).toBytes();
    return Hash.of(both).toString().substring(2, 34);
  }

  CopyName name() {
    return name;
  }

  List<Address> named() {
    return named;
  }

  /** Those that may keep what the node had accepted before this start. */
  List<ListedKeeper> listed() {
    return List.copyOf(listed);
  }

  /** R5.5. */
  List<ListedKeeper> toAwait() {
    return List.copyOf(awaited);
  }

  /** The lists that name some of those. */
  List<RecordFile> awaitedBy() {
    return awaitedBy;
  }

  /** R5.7. Call before the first draft. */
  List<ListedKeeper> toInquireOf() {
    return known.stream().filter(each -> !awaited.contains(each)).toList();
  }

  /** Whether, at the start, there was a list whose stamp was in the data. */
  boolean isUpToDate() {
    return isUpToDate;
  }

  /** Call on the saver's thread. */
  Draft draft(List<ListedKeeper> keepers) {
    List<ListedKeeper> past =
        known.stream().filter(each -> !keepers.contains(each)).limit(PAST_KEEPERS).toList();
    known = identified(keepers, past);
    ListVersion next =
        new ListVersion(name, random.nextLong(), keepers, past, genesis, data.toString());
    return new Draft(List.of(stamp, next.stamp()), () -> write(next));
  }

  private boolean write(ListVersion next) {
    try {
      boolean mayAppend = isFileWhole;
      isFileWhole = false;
      if (mayAppend) {
        list.append(next.encode(), next::encode);
      } else {
        list.rewrite(next.encode());
      }
      stamp = next.stamp();
      isFileWhole = true;
      hasFailed = false;
      deleteSuperseded();
    } catch (IOException e) {
      if (!hasFailed) {
        log.atLevel(next.listed().isEmpty() ? Level.WARN : Level.ERROR)
            .log(
                "Cannot note in {} which peers keep clients' transactions, so clients are answered only"
                    + " at finality. Set validator.mirror to a folder that can be written: {}",
                list,
                e.toString());
      }
      hasFailed = true;
    }
    return !hasFailed;
  }

  private List<String> listsInFolder() {
    try {
      return new ArrayList<>(
          outside.names().stream().filter(FILE_NAME.asMatchPredicate()).toList());
    } catch (IOException e) {
      log.debug("Cannot look into {}, as the first note will report", outside, e);
      return new ArrayList<>();
    }
  }

  private void readOwn(List<Long> stampsInData) {
    try {
      ListVersion own = ListVersion.lastIn(list);
      stamp = own.stamp();
      isUpToDate = stampsInData.contains(stamp);
      take(list, own, stampsInData);
    } catch (IOException e) {
      log.error(
          "Cannot read {}, so this node cannot tell whether its data is old: {}",
          list,
          e.toString());
      if (stampsInData.isEmpty()) {
        awaited.add(ListedKeeper.UNKNOWN);
        awaitedBy.add(list);
      }
    }
  }

  /** Takes in a list that this node may have had under another path. */
  private void readIfFormer(String fileName, List<Long> stampsInData) {
    RecordFile file = new RecordFile(outside, fileName);
    try {
      ListVersion other = ListVersion.lastIn(file);
      if (!other.genesis().equals(genesis)) {
        return;
      }
      Path folder = Path.of(other.data());
      boolean isGone = !AcceptedFile.isIn(Config.transactionsFolderIn(folder));
      boolean isHere = !isGone && Files.exists(data) && Files.isSameFile(folder, data);
      boolean hasName = other.name().equals(name);
      if (isGone || isHere || hasName) {
        take(file, other, stampsInData);
      }
      if (isHere || (isGone && hasName)) {
        superseded.add(fileName);
      }
    } catch (IOException | InvalidPathException e) {
      log.debug("Cannot read {}, which may be another client's", file, e);
    }
  }

  /** Later nodes would otherwise await keepers on which nothing relies any more. */
  private void deleteSuperseded() {
    try {
      while (superseded.poll() instanceof String file) {
        outside.delete(file);
        outside.syncFolder();
      }
    } catch (IOException e) {
      log.warn("Cannot delete a former list of keepers in {}: {}", outside, e.toString());
    }
  }

  private void take(RecordFile file, ListVersion version, List<Long> stampsInData) {
    listed.addAll(version.listed());
    known = identified(known, identified(version.listed(), version.past()));
    if (!stampsInData.contains(version.stamp()) && !version.listed().isEmpty()) {
      awaited.addAll(version.listed());
      awaitedBy.add(file);
    }
  }

  private static List<ListedKeeper> identified(List<ListedKeeper> first, List<ListedKeeper> then) {
    return Stream.concat(first.stream(), then.stream())
        .filter(each -> each.identity() != null)
        .distinct()
        .toList();
  }
}
