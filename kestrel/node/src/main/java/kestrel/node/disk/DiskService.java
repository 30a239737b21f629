package kestrel.node.disk;

import java.io.IOException;
import java.util.function.Consumer;
import kestrel.chain.BlockTimes.Moment;
import kestrel.chain.Blockchain;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.node.activity.BlockLog;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.HighSlot;
import kestrel.signer.HighSlotFile;
import kestrel.signer.RoundsLog;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that goes to disk for consensus, on two threads, each in the order asked.
 *
 * <p>RocksDB may put a writer to sleep, so the thread that signs never writes to it. S3's order of
 * syncs lies wholly on that thread, and the engine asks for none of them while F is being made
 * durable. A {@link Effect.Persist} still finds the body of every block that was stored before it
 * (S3.2), since a block is held in memory until it is written.
 *
 * @param finalized hears of each new F on the disk thread, before the engine does
 */
public record DiskService(
    Blockchain chain,
    RoundsLog rounds,
    HighSlotFile highSlot,
    Signer signer,
    Clock clock,
    Threads threads,
    DiskWait waiting,
    Consumer<Header> finalized,
    Consumer<Event> events) {
  private static final Logger log = LoggerFactory.getLogger(DiskService.class);

  private void inTurn(NodeThread thread, Runnable write) {
    waiting.asked(thread);
    threads
        .executor(thread)
        .execute(() -> {
          write.run();
          waiting.finished(thread);
        });
  }

  public void store(Block block) {
    chain.times().note(block.hash(), Moment.RECEIVED, clock.wallMillis());
    inTurn(NodeThread.DISK, chain.blocks().put(block));
  }

  /**
   * A block is being executed, and if it is this slot's or the last one's, a vote should follow.
   */
  public void saveAhead(Header header) {
    if (header.slot() + 1 >= chain.store().genesis().params().slotAt(clock.wallMillis())) {
      inTurn(NodeThread.SIGN, () -> rounds.saveAhead(header, this::bodyOf));
    }
  }

  public void persist(Effect.Persist persist) {
    inTurn(
        NodeThread.SIGN,
        () -> {
          try {
            rounds.save(persist.rounds(), persist.headers(), persist.spare(), this::bodyOf);
            events.accept(new Event.Persisted());
          } catch (IOException e) {
            stopSigning("the votes cannot be saved beside the signing log: " + e);
          }
        });
  }

  public void keep(HighSlot high) {
    inTurn(
        NodeThread.SIGN,
        () -> {
          try {
            highSlot.save(high);
          } catch (IOException e) {
            log.warn("The head's slot cannot be saved beside the signing log: {}", e.toString());
          }
        });
  }

  private @Nullable Body bodyOf(Header header) {
    return chain.blocks().body(header.hash());
  }

  private void stopSigning(@Nullable String cause) {
    log.error("Signing has stopped until the node is restarted: {}", cause);
    events.accept(new Event.SigningFailed());
  }

  /** Work with the signer, which gives the event that answers it. */
  public interface SignersWork {
    Event run() throws SignerException;
  }

  public void sign(Effect.Sign sign) {
    withSigner(() -> new Event.Signed(signer.carryOut(sign.orders())));
  }

  public void withSigner(SignersWork work) {
    inTurn(
        NodeThread.SIGN,
        () -> {
          try {
            events.accept(work.run());
          } catch (SignerException e) {
            stopSigning(e.getMessage());
          }
        });
  }

  /** Waits its turn, since only one thread may touch the signer. */
  public SigningHistory history() {
    return threads.call(NodeThread.SIGN, signer::history);
  }

  public void finalize(Effect.Finalize finalize) {
    inTurn(
        NodeThread.DISK,
        () -> {
          Header last = finalize.checkpoint().header();

          chain.store().finalize(last.hash(), finalize.justification());
          finalized.accept(last);
          for (Header header : finalize.chain()) {
            chain.times().note(header.hash(), Moment.FINALIZED, clock.wallMillis());
          }
          events.accept(new Event.Finalized(chain.stakeRules(last).orElse(null)));
          logFinality(finalize);
        });
  }

  private static void logFinality(Effect.Finalize finalize) {
    Header last = finalize.checkpoint().header();
    BlockLog.about(last, log).log("Finalized {}  round {}", last, finalize.justification().round());
    if (last.announcement() != null) {
      log.info("A new set of {} validators takes over", finalize.checkpoint().set().size());
    }
  }
}
