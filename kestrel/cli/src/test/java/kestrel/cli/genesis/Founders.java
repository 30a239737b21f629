package kestrel.cli.genesis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.signer.Signer;
import kestrel.wallet.Amounts;

/** Four validators, their four owners, and a sound genesis of them. */
public final class Founders {
  static final BigInteger STAKE = Amounts.parse("1000");
  static final Path PROGRAM =
      Path.of(System.getProperty("repository.root"), "runtime/build/tessera.wasm");

  private Founders() {}

  static byte[] seed(int index) {
    return Hash.of(new byte[index]).toBytes();
  }

  static Key voter(int index) {
    return Signer.keyOf(seed(index));
  }

  static Key owner(int index) {
    return voter(100 + index);
  }

  public static List<Key> owners() {
    return IntStream.range(0, 4).mapToObj(Founders::owner).toList();
  }

  public static FirstState sound(ChainParams params) {
    return sound(params, IntStream.range(0, 4).mapToObj(Founders::voter).toList());
  }

  static FirstState sound(ChainParams params, List<Key> voters) {
    List<FirstState.Seat> seats =
        IntStream.range(0, voters.size())
            .mapToObj(i -> new FirstState.Seat(voters.get(i), owner(i), STAKE, STAKE))
            .toList();
    try {
      return new FirstState(params, Files.readAllBytes(PROGRAM), seats)
          .council(new Council(3, owners()))
          .elections(600, 403_200, 4, STAKE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
