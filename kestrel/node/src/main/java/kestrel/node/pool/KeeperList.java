package kestrel.node.pool;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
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
import java.util.stream.Stream;
import kestrel.engine.api.ListedKeeper;
import kestrel.files.DamagedFile;
import kestrel.files.Disk;
import kestrel.files.Existence;
import kestrel.files.RecordFile;
import kestrel.node.config.Config;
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

  private static final String DAMAGED = ".damaged";
  private static final int PAST_KEEPERS = 4;

  private final Disk outside;
  private final ListOwner owner;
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

  private boolean isFileDamaged;
  private boolean hasFailed;

  /**
   * Decides whom the node must ask at this start (R5.5). It changes no list.
   *
   * @throws IOException if a list that may be the node's cannot be read, and so must not be
   *     replaced
   */
  public KeeperList(
      Disk outside, ListOwner owner, CopyName name, List<Address> named, List<Long> stampsInData)
      throws IOException {
    this.outside = outside;
    this.owner = owner;
    this.name = name;
    this.named = named;
    this.list = new RecordFile(outside, owner.fileName());
    named.forEach(each -> awaited.add(new ListedKeeper(null, each, true, name)));
    try {
      List<String> files = new ArrayList<>(listsIn(outside));
      boolean hasOwn = files.remove(owner.fileName());
      if (hasOwn) {
        readOwn(stampsInData);
      }
      if (!isUpToDate) {
        boolean isOnlyRenamed = readFormer(files, true, stampsInData) && !hasOwn;
        if (!isOnlyRenamed) {
          readFormer(files, false, stampsInData);
        }
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot read the lists of keepers in %s, so the node cannot tell whether its data is old. Start it again once they can be read, or set validator.mirror: %s"
              .formatted(outside, e),
          e);
    }
    listed.addAll(awaited);
  }

  /** Whether the node's own list shows that its keepers may have what its data lacks. */
  public static boolean showsOld(Disk outside, ListOwner owner, List<Long> stampsInData)
      throws IOException {
    List<String> files = listsIn(outside);
    String name =
        files.contains(owner.fileName())
            ? owner.fileName()
            : ListOwner.placeOf(owner.genesis(), owner.data());
    if (!files.contains(name)) {
      return false;
    }
    try {
      ListVersion own = ListVersion.lastIn(new RecordFile(outside, name));
      return !own.listed().isEmpty() && !stampsInData.contains(own.stamp());
    } catch (DamagedFile _) {
      return stampsInData.isEmpty();
    }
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
        new ListVersion(
            name, random.nextLong(), keepers, past, owner.genesis(), owner.data().toString());
    return new Draft(List.of(stamp, next.stamp()), () -> write(next));
  }

  private boolean write(ListVersion next) {
    try {
      boolean mayAppend = isFileWhole;
      isFileWhole = false;
      if (mayAppend) {
        list.append(next.encode(), next::encode);
      } else {
        setAsideIfDamaged();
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

  private void setAsideIfDamaged() throws IOException {
    if (isFileDamaged && outside.read(owner.fileName()) instanceof byte[] bytes) {
      // A copy, since a crash must not leave the node with no list at all.
      outside.write(owner.fileName() + DAMAGED, bytes);
      outside.sync(owner.fileName() + DAMAGED);
    }
    isFileDamaged = false;
  }

  private static List<String> listsIn(Disk outside) throws IOException {
    return outside.names().stream().filter(ListOwner::isList).toList();
  }

  private void readOwn(List<Long> stampsInData) throws IOException {
    try {
      ListVersion own = ListVersion.lastIn(list);
      stamp = own.stamp();
      isUpToDate = stampsInData.contains(stamp);
      take(list, own, stampsInData);
    } catch (DamagedFile e) {
      isFileDamaged = true;
      takeDamaged(list, e, stampsInData);
    }
  }

  private void takeDamaged(RecordFile file, DamagedFile damage, List<Long> stampsInData) {
    log.error("This node cannot tell whether its data is old, since {}", damage.getMessage());
    if (stampsInData.isEmpty()) {
      awaited.add(ListedKeeper.UNKNOWN);
      awaitedBy.add(file);
    }
  }

  /** Reads the lists of this place, or the others. Says whether the data has the stamp of one. */
  private boolean readFormer(List<String> files, boolean isHere, List<Long> stampsInData)
      throws IOException {
    boolean hasAStamp = false;
    for (String file : files) {
      if (owner.hasPlaceOf(file) == isHere) {
        hasAStamp |= readIfFormer(file, stampsInData);
      }
    }
    return hasAStamp;
  }

  /** Takes in a list that this node may have had under another path or identity. */
  private boolean readIfFormer(String fileName, List<Long> stampsInData) throws IOException {
    RecordFile file = new RecordFile(outside, fileName);
    try {
      ListVersion other = ListVersion.lastIn(file);
      takeIfFormer(fileName, other, stampsInData);
      return stampsInData.contains(other.stamp());
    } catch (DamagedFile e) {
      if (owner.hasPlaceOf(fileName)) {
        takeDamaged(file, e, stampsInData);
      }
    } catch (AccessDeniedException e) {
      if (owner.hasPlaceOf(fileName)) {
        throw e;
      }
    } catch (NoSuchFileException | InvalidPathException e) {
      log.debug("{} has just been replaced, or is another client's", file, e);
    }
    return false;
  }

  private void takeIfFormer(String fileName, ListVersion other, List<Long> stampsInData)
      throws IOException {
    // Format 3 names neither a genesis nor a folder, but its place stands for both.
    boolean isHere = owner.hasPlaceOf(fileName);
    if (!isHere && !other.genesis().equals(owner.genesis())) {
      return;
    }
    Path folder = Path.of(other.data());
    boolean isGone = !isHere && isGone(folder);
    isHere =
        isHere
            || (!isGone
                && Existence.isThere(owner.data())
                && Files.isSameFile(folder, owner.data()));
    boolean hasName = other.name().equals(name);
    if (isGone || isHere || hasName) {
      take(new RecordFile(outside, fileName), other, stampsInData);
    }
    boolean isOfThisNode =
        ListOwner.hasNoIdentity(fileName)
            ? hasName || stampsInData.contains(other.stamp())
            : owner.hasIdentityOf(fileName);
    if (isOfThisNode && (isHere || isGone)) {
      superseded.add(fileName);
    }
  }

  private static boolean isGone(Path data) throws IOException {
    try {
      return !AcceptedFile.isIn(Config.transactionsFolderIn(data));
    } catch (AccessDeniedException _) {
      return true;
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
