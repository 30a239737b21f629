package kestrel.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;
import java.util.function.Function;
import kestrel.protocol.FairWorkers;
import kestrel.protocol.wire.Origin;

/**
 * The time, the memory and the worker of one kind of peer. Strangers have theirs and vetted peers
 * have others, so nothing that a stranger sends takes from a vetted peer (N14).
 */
final class Share {
  private static final long MAX_BUFFERED_BYTES = 64 << 20;

  final Buffers buffers = new Buffers(MAX_BUFFERED_BYTES);

  private final ReadTime readTime;
  private final FairWorkers workers;
  private final Function<Origin, String> payerOf;

  private Share(ReadTime readTime, FairWorkers workers, Function<Origin, String> payerOf) {
    this.readTime = readTime;
    this.workers = workers;
    this.payerOf = payerOf;
  }

  static Share ofStrangers(EventExecutor loop, Executor worker) {
    return new Share(
        new ReadTime(loop, 20, 40),
        new FairWorkers(worker, loop.ticker()::nanoTime),
        Origin::subnet);
  }

  static Share ofVetted(EventExecutor loop, Executor worker) {
    return new Share(
        new ReadTime(loop, 50, 90),
        new FairWorkers(worker, loop.ticker()::nanoTime),
        Origin::address);
  }

  void askToRead(ReadTime.Reader reader, Origin origin) {
    readTime.ask(reader, payerOf.apply(origin));
  }

  void forget(ReadTime.Reader reader) {
    readTime.forget(reader);
  }

  /** Runs slow work off the network thread, unless the connection closes before its turn. */
  void work(Channel channel, Origin origin, Runnable task) {
    workers.add(
        payerOf.apply(origin),
        () -> {
          if (channel.isActive()) {
            task.run();
          }
          return false;
        });
  }
}
