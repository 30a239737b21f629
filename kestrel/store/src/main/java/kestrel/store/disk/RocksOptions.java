package kestrel.store.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import kestrel.store.api.StoreOptions;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;
import org.rocksdb.Status;

/** RocksDB's settings, and the native objects that hold them. */
final class RocksOptions implements AutoCloseable {
  private static final long RECORD_CACHE_BYTES = 64L << 20;

  /** Few, so that a shard holds the undivided filter of a table from an earlier format. */
  private static final int RECORD_CACHE_SHARD_BITS = 2;

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  final DBOptions database;
  private final ColumnFamilyOptions records;
  private final ColumnFamilyOptions bulk;

  RocksOptions(StoreOptions options, boolean tracksLogs) {
    long bufferBytes = options.bufferBytes();
    database =
        own(tracksLogs ? trackingLogs() : new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setUseDirectReads(options.directReads())
            .setUseDirectIoForFlushAndCompaction(options.directReads())
            .setMaxBackgroundJobs(2)
            .setMaxFileOpeningThreads(Math.min(options.threads() * 2, 16))
            .setMaxTotalWalSize(4 * bufferBytes)
            // Small, steady syncs leave little for the one that finality waits for.
            .setWalBytesPerSync(1 << 20)
            .setBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setMaxBgErrorResumeCount(0)
            .setListeners(List.of(own(new NoRecovery())))
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(4 << 20)
            .setKeepLogFileNum(3);
    // Each new table of records overlaps all others, so merging more at once writes far less.
    records = table(bufferBytes / 4, readInParts()).setLevel0FileNumCompactionTrigger(8);
    // Rows are cached on the heap, so a block cache would only hold them twice.
    BlockBasedTableConfig uncached = new BlockBasedTableConfig().setNoBlockCache(true);
    bulk = table(bufferBytes, uncached).setMaxBytesForLevelBase(8 * bufferBytes);
  }

  /**
   * A power cut can keep a new log and lose the end of the one before. With the first setting each
   * log says where the last one ended, so recovery stops at the gap. With the second, a log that
   * has lost what was synced is still refused. The Java binding has no setter for either.
   */
  private static DBOptions trackingLogs() {
    Properties settings = new Properties();
    settings.setProperty("track_and_verify_wals", "true");
    settings.setProperty("track_and_verify_wals_in_manifest", "true");
    return requireNonNull(DBOptions.getDBOptionsFromProps(settings));
  }

  /**
   * On a full disk RocksDB would begin a new log and flush each table apart. If only one fits, no
   * later start can open what is left. The node stops at a failed write, as if it had crashed.
   */
  private static final class NoRecovery extends AbstractEventListener {
    NoRecovery() {
      super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
    }

    @Override
    public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
      return false;
    }
  }

  List<ColumnFamilyDescriptor> families() {
    return List.of(
        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, records),
        new ColumnFamilyDescriptor("bulk".getBytes(US_ASCII), bulk));
  }

  /** Held whole, the filters of the transactions' indexes would take a GB for each busy day. */
  private BlockBasedTableConfig readInParts() {
    return new BlockBasedTableConfig()
        .setBlockCache(own(new LRUCache(RECORD_CACHE_BYTES, RECORD_CACHE_SHARD_BITS)))
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true)
        .setPinTopLevelIndexAndFilter(false)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private ColumnFamilyOptions table(long bufferBytes, BlockBasedTableConfig format) {
    format.setIndexBlockRestartInterval(16).setFilterPolicy(own(new BloomFilter(10)));
    return own(new ColumnFamilyOptions())
        .setTableFormatConfig(format)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(bufferBytes)
        .setMaxWriteBufferNumber(3);
  }

  private <T extends AbstractNativeReference> T own(T reference) {
    owned.add(reference);
    return reference;
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }
}
