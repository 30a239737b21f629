package kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.store.api.StoreOptions;
import kestrel.store.blocks.BlockUpkeep;
import kestrel.trie.Changes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/**
 * P113, on real files: the disk is taken to have a size, and the store is all that is on it. An
 * index goes in spans of 128 MiB, so transactions are few and large here, to keep the disk small.
 */
class SmallDiskTest {
  private static final long DISK_BYTES = 512L << 20;
  private static final int TRANSACTION_BYTES = 4096;
  private static final int TRANSACTIONS_A_BLOCK = 8;
  private static final long BLOCKS = 2 * DISK_BYTES / (TRANSACTIONS_A_BLOCK * TRANSACTION_BYTES);
  private static final int FINALIZED_AT_ONCE = 128;

  /** As a node has them by default: no limit on history, and the usual least. */
  private static final StoreOptions OPTIONS = TestChain.SMALL.withHistoryBytes(1L << 50).unsynced();

  private record Warning(long oldest, long finalized) {}

  @TempDir Path temp;

  @Test
  void blocksOfTwiceItsSizeNeverFillItAndTheOperatorIsWarnedBeforeOneGoes() {
    Logger log = (Logger) LoggerFactory.getLogger(BlockUpkeep.class);
    try (TestChain chain = new TestChain(temp, 1, OPTIONS)) {
      File folder = chain.folder.toFile();
      chain.store.close();
      chain.store = Store.reopen(chain.folder, OPTIONS, () -> DISK_BYTES - bytesIn(folder));
      List<Warning> warnings = new CopyOnWriteArrayList<>();
      log.addAppender(noting(chain.store, warnings));

      long mostBytes = 0;
      long lastWithAll = 0;
      while (chain.store.finalized().number() < BLOCKS) {
        grow(chain);
        mostBytes = Math.max(mostBytes, bytesIn(folder));
        lastWithAll += chain.store.blocks().oldest() == 0 ? FINALIZED_AT_ONCE : 0;
      }

      assertThat(mostBytes).isLessThan(DISK_BYTES * 3 / 4);
      assertThat(lastWithAll).isGreaterThan(StoreOptions.KEPT_BODIES).isLessThan(BLOCKS);
      assertThat(warnings).hasSize(1);
      assertThat(warnings.getFirst().oldest).isZero();
      assertThat(warnings.getFirst().finalized).isLessThan(lastWithAll);
    } finally {
      log.detachAndStopAllAppenders();
    }
  }

  private static AppenderBase<ILoggingEvent> noting(Store store, List<Warning> warnings) {
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent line) {
            if (line.getLevel().equals(Level.WARN)) {
              warnings.add(new Warning(store.blocks().oldest(), store.finalized().number()));
            }
          }
        };
    appender.start();
    return appender;
  }

  private static void grow(TestChain chain) {
    Header tip = chain.store.finalized();
    for (int i = 0; i < FINALIZED_AT_ONCE; i++) {
      Body body =
          new Body(Stream.generate(() -> transaction(chain)).limit(TRANSACTIONS_A_BLOCK).toList());
      Header parent = tip;
      tip =
          new UnsealedHeader(
                  parent.hash(),
                  parent.number() + 1,
                  parent.stateRoot(),
                  body.root(),
                  parent.slot() + 1,
                  0,
                  null)
              .seal(Signature.fromBytes(new byte[Signature.BYTES]));
      chain.store.blocks().put(new Block(tip, body));
      chain.store.putState(tip, chain.store.state(parent.hash()).apply(Changes.builder().build()));
    }
    chain.finalize(tip);
    chain.store.awaitIdle();
  }

  private static Transaction transaction(TestChain chain) {
    byte[] content = new byte[TRANSACTION_BYTES];
    chain.random.nextBytes(content);
    return Transaction.ofContent(content);
  }

  /** A file that is deleted meanwhile counts as empty. */
  private static long bytesIn(File file) {
    return file.listFiles() instanceof File[] parts
        ? Arrays.stream(parts).mapToLong(SmallDiskTest::bytesIn).sum()
        : file.length();
  }
}
