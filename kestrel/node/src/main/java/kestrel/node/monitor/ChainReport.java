package kestrel.node.monitor;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Objects;
import kestrel.protocol.block.ChainName;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/**
 * What the finalized state says of the chain, under any program.
 *
 * @param scheduledProgram the hash of the program that is waiting to be enacted (H4), if one is
 */
public record ChainReport(String name, String token, @Nullable String scheduledProgram) {
  private static final byte[] NEXT_CODE = ":code:next".getBytes(US_ASCII);

  static ChainReport of(State state) {
    ChainName named = ChainName.of(state.get(ChainName.KEY));
    return new ChainReport(
        named.name(), named.token(), Objects.toString(state.valueHash(NEXT_CODE), null));
  }
}
