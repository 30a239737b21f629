package kestrel.rpc;

import java.util.concurrent.CompletableFuture;

/** Makes clients' transactions outlast the process, before they are told that it has them. */
public interface Safekeeping {
  /** Takes all that the pool has accepted so far. */
  void save();

  /** Completes once all that has been taken so far would survive a power cut. */
  CompletableFuture<?> whenSafe();
}
