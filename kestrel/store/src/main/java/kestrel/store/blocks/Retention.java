package kestrel.store.blocks;

import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.nio.file.Path;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoreRefused;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import org.jspecify.annotations.Nullable;

/**
 * How much history a folder keeps. The folder notes that itself, because no peer gives an old state
 * back, and one start with a forgotten setting would otherwise delete them.
 */
public record Retention(long states, long bodies) {
  private static final byte[] KEY = DatabaseKeys.of('=');
  private static final Retention ARCHIVE =
      new Retention(StoreOptions.ARCHIVE, StoreOptions.ARCHIVE);

  public static Retention of(StoreOptions options) {
    return options.historyBlocks() == StoreOptions.ARCHIVE
        ? ARCHIVE
        : new Retention(options.historyBlocks(), options.keptBodies());
  }

  /** Durably, unless it is noted already. */
  public void noteIn(RocksDatabase chain) {
    if (!equals(notedIn(chain))) {
      byte[] note = new ScaleWriter().u64(states).u64(bodies).toBytes();
      chain.writeDurably(batch -> batch.put(RECORDS, KEY, note));
    }
  }

  /** An archive that was written before there were notes is known by its whole index. */
  public void refuseIfLessThanIn(RocksDatabase chain, Path folder) {
    Retention kept = notedIn(chain);
    if (kept == null) {
      kept = TransactionIndex.exists(chain, TransactionIndex.Letters.ALL_BY_HASH) ? ARCHIVE : this;
    }
    if (states < kept.states || bodies < kept.bodies) {
      throw new StoreRefused(
          ("%s has been kept with %s, and these settings would delete some of its history. Put that"
                  + " setting back. If you mean to keep less, run kestrel init --discard-history"
                  + " once.")
              .formatted(folder, settingFor(kept)));
    }
  }

  private String settingFor(Retention kept) {
    if (kept.equals(ARCHIVE)) {
      return "storage.archive = true";
    }
    return states < kept.states
        ? "storage.kept_blocks = " + kept.states
        : "storage.kept_bodies = " + kept.bodies;
  }

  private static @Nullable Retention notedIn(RocksDatabase chain) {
    return chain.read(RECORDS, KEY, in -> new Retention(in.u64(), in.u64()));
  }
}
