package kestrel.cli.genesis;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import kestrel.crypto.Ed25519;
import kestrel.crypto.Key;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.WasmModule;
import kestrel.trie.State;
import kestrel.wallet.StorageItem;

/** Finds what would keep a well-formed genesis from working. */
public final class GenesisCheck {
  private static final String SHIPPED_PROGRAM = "tessera";

  private GenesisCheck() {}

  /** Each is a sentence. Of another program than the shipped one, it only tries an empty block. */
  public static List<String> flawsOf(Header genesis, State state) {
    List<String> flaws = new ArrayList<>();
    for (Key key : requireNonNull(genesis.announcement()).members()) {
      if (!Ed25519.couldHaveSeed(key)) {
        flaws.add("The validator " + key + " is not a key that any seed gives.");
      }
    }
    ChainParams params = genesis.params();
    if (params.maxTransactions() == 0) {
      flaws.add("Its max_transactions is 0, so no block could hold a transaction.");
    }
    boolean isShipped;
    try {
      isShipped = versionOf(state).filter(GenesisCheck::isShipped).isPresent();
    } catch (InvalidProgramException e) {
      flaws.add("Its :code is not a valid program: " + e.getMessage() + ".");
      return flaws;
    }
    if (isShipped) {
      flaws.addAll(new ProgramSettings(genesis, state).flaws());
    }
    FirstBlock first = new FirstBlock(genesis, state);
    (isShipped ? first.withPayment() : first.empty()).ifPresent(flaws::add);
    return flaws;
  }

  public static OperatorError refusal(Path file, List<String> flaws) {
    return new OperatorError(file + " cannot make a working network:" + listed(flaws));
  }

  public static String listed(List<String> flaws) {
    return flaws.stream().map(flaw -> "\n  " + flaw).collect(Collectors.joining());
  }

  static boolean isShipped(RuntimeVersion version) {
    return version.specName().equals(SHIPPED_PROGRAM) && version.implName().equals(SHIPPED_PROGRAM);
  }

  /** Empty if the program does not describe itself (P12). */
  static Optional<RuntimeVersion> versionOf(State state) {
    return versionOf(Optional.ofNullable(state.get(StorageItem.CODE.key())).orElse(new byte[0]));
  }

  /** 0 for anything but a version of the shipped program. */
  static long shippedVersionOf(byte[] code) {
    try {
      return versionOf(code)
          .filter(GenesisCheck::isShipped)
          .map(RuntimeVersion::specVersion)
          .orElse(0L);
    } catch (InvalidProgramException _) {
      return 0;
    }
  }

  private static Optional<RuntimeVersion> versionOf(byte[] code) {
    try {
      return Optional.ofNullable(WasmModule.parse(code).customSection("runtime_version"))
          .map(section -> RuntimeVersion.read(new ScaleReader(section)));
    } catch (DecodeException _) {
      return Optional.empty();
    }
  }
}
