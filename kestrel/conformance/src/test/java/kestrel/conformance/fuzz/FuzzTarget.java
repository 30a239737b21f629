package kestrel.conformance.fuzz;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Peers;
import kestrel.sandbox.CallResult;
import kestrel.sandbox.Entry;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.ModuleSource;
import kestrel.sandbox.WasmModule;
import kestrel.store.GenesisFile;
import kestrel.store.api.StoreRefused;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.trie.range.StateRange;

/**
 * Everything that reads a stranger's bytes. Each may refuse them with its own named error; anything
 * else that it throws is a finding.
 */
enum FuzzTarget {
  CODEC,
  MESSAGE,
  PROOF,
  GENESIS,
  VALIDATOR,
  MODULE,
  FUNCTION;

  private static final List<Function<ScaleReader, Encodable>> DECODERS =
      List.of(
          Header::read,
          Block::read,
          Vote::read,
          Heartbeat::read,
          Justification::read,
          Witness::read,
          Checkpoint::read);
  private static final BlockExecutor EXECUTOR = new BlockExecutor(new ExecutionOptions(1, true));
  private static final long FUEL = 1_000_000;

  /** Says whether the bytes were accepted. */
  boolean run(byte[] input) {
    return switch (this) {
      case CODEC -> decodeAsAnything(input);
      case MESSAGE -> decodeCanonically(input, Message::decode);
      case PROOF -> readProof(input);
      case GENESIS -> readGenesis(input);
      case VALIDATOR -> WasmModule.isValid(input);
      case MODULE -> compileAndCall(input, Entry.BEGIN.exportName());
      case FUNCTION -> compileAndCall(ModuleSource.around(input), "go");
    };
  }

  private static boolean decodeAsAnything(byte[] input) {
    boolean accepted = false;
    for (Function<ScaleReader, Encodable> decoder : DECODERS) {
      accepted |= decodeCanonically(input, bytes -> ScaleReader.decode(bytes, decoder));
    }
    try {
      RuntimeVersion.read(new ScaleReader(input));
      return true;
    } catch (DecodeException _) {
      return accepted;
    }
  }

  private static boolean decodeCanonically(byte[] input, Function<byte[], Encodable> decoder) {
    Encodable value;
    try {
      value = decoder.apply(input);
    } catch (DecodeException _) {
      return false;
    }
    // N3 has an unusable address ignored, so these two do not keep text that is not UTF-8.
    boolean lossy = value instanceof Hello || value instanceof Peers;
    check(lossy || Arrays.equals(value.encode(), input), "E2: a second encoding was accepted");
    return true;
  }

  /**
   * The input is the top node, because no fuzzer can make a hash match. Its children are inline.
   */
  private static boolean readProof(byte[] input) {
    Hash root = Hash.of(input);
    State state = State.ofProof(root, List.of(input));
    try {
      StateRange range = StateRange.read(root, new byte[0], null, List.of(input));
      for (KeyValue pair : range.pairs()) {
        check(Arrays.equals(state.get(pair.key()), pair.value()), "a scan and a lookup differ");
        State without = state.apply(Changes.builder().clear(pair.key()).build());
        check(without.apply(Changes.setting(List.of(pair))).root().equals(root), "T1: two shapes");
      }
      check(range.rest() != null || State.of(range.pairs()).root().equals(root), "T2: two roots");
      return true;
    } catch (LocalFault _) {
      return false;
    }
  }

  private static boolean readGenesis(byte[] input) {
    try {
      Path file = Files.write(Files.createTempFile("kestrel-fuzz", null), input);
      try {
        GenesisFile.read(file, (_, _) -> {});
        return true;
      } catch (StoreRefused _) {
        return false;
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whatever validates must compile, pass the JVM's verifier, and run the same way twice. */
  private static boolean compileAndCall(byte[] code, String entry) {
    try {
      WasmModule.parse(code);
    } catch (InvalidProgramException _) {
      return false;
    }
    CallResult first = call(code, entry, FUEL);
    CallResult second = call(code, entry, first.fuelUsed());
    check(first.aborted() == second.aborted(), "P8: a call did not return on what it had used");
    check(Arrays.equals(first.output(), second.output()), "P7: something survived a call");
    return true;
  }

  private static CallResult call(byte[] code, String entry, long fuel) {
    return EXECUTOR.call(code, entry, new byte[108], fuel, State.empty(), false).result();
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
