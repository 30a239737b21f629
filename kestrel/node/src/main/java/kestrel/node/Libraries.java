package kestrel.node;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignatureScheme;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.transport.TlsWarmUp;

/** Loads what the first peer will need, while the starting node opens its files. */
final class Libraries {
  private Libraries() {}

  static CompletableFuture<?> load(Threads threads) {
    threads.executor(NodeThread.VERIFY).execute(Libraries::verifySomething);
    return CompletableFuture.supplyAsync(TlsWarmUp::run, threads.executor(NodeThread.WARM_UP));
  }

  private static void verifySomething() {
    byte[] signature = new byte[Signature.BYTES];
    Arrays.fill(signature, (byte) 1);
    var _ =
        SignatureScheme.ED25519.verify(Arrays.copyOf(signature, Key.BYTES), signature, signature);
  }
}
