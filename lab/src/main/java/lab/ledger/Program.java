package lab.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lab.Repository;

/** The two versions of the on-chain program. */
public enum Program {
  V1("tessera-v1.wasm", 100_000_000, 100_000, 100),
  V2("tessera-v2.wasm", 150_000_000, 200_000, 120);

  private final String file;
  private final long baseFee;
  private final long byteFee;
  private final long fuelFee;

  Program(String file, long baseFee, long byteFee, long fuelFee) {
    this.file = file;
    this.baseFee = baseFee;
    this.byteFee = byteFee;
    this.fuelFee = fuelFee;
  }

  public byte[] code() {
    return codeIn(Repository.path(""));
  }

  /** As another checkout has built it. */
  public byte[] codeIn(Path checkout) {
    Path path = checkout.resolve("runtime", "build", file);
    try {
      return Files.readAllBytes(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path + "; any bin/lab command builds it", e);
    }
  }

  /** What admission takes from the sender of a transaction of this length, at the base price. */
  public long fee(int length, long weight, long tip) {
    return baseFee + byteFee * length + fuelFee * weight + tip;
  }
}
