package lab.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lab.Repository;

/** The on-chain programs that the lab runs. */
public enum Program {
  /** Every chain of the lab begins on this: the shipped program, with {@code compute.run} added. */
  CURRENT("tessera-test.wasm", "tessera-v1.wasm", 150_000_000, 200_000, 120),

  /** The same under the next version, on which to try an upgrade. */
  NEXT("tessera-next.wasm", "tessera-v2.wasm", 150_000_000, 200_000, 120),

  /** The first release, which has other fees. */
  FIRST("tessera-v1.wasm", "tessera-v1.wasm", 100_000_000, 100_000, 100);

  private final String file;

  /** What had its role in the commits up to 0.2.0, which benchmarks and samples build. */
  private final String earlierFile;

  private final long baseFee;
  private final long byteFee;
  private final long fuelFee;

  Program(String file, String earlierFile, long baseFee, long byteFee, long fuelFee) {
    this.file = file;
    this.earlierFile = earlierFile;
    this.baseFee = baseFee;
    this.byteFee = byteFee;
    this.fuelFee = fuelFee;
  }

  public Path path() {
    return Repository.path("runtime", "build", file);
  }

  public byte[] code() {
    return read(path());
  }

  /** As another checkout has built it. */
  public byte[] codeIn(Path checkout) {
    Path build = checkout.resolve("runtime", "build");
    if (!Files.isDirectory(checkout.resolve("runtime", "released"))) {
      return read(build.resolve(earlierFile));
    }
    // Until tests had an edition of their own, the shipped program served them.
    return read(build.resolve(Files.exists(build.resolve(file)) ? file : "tessera.wasm"));
  }

  /** What admission takes from the sender of a transaction of this length, at the base price. */
  public long fee(int length, long weight, long tip) {
    return baseFee + byteFee * length + fuelFee * weight + tip;
  }

  private static byte[] read(Path path) {
    try {
      return Files.readAllBytes(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path + "; any bin/lab command builds it", e);
    }
  }
}
