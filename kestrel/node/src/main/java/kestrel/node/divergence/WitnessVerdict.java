package kestrel.node.divergence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.chain.BlockImporter;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.execution.Verdict;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import kestrel.protocol.scale.DecodeException;
import kestrel.trie.IncompleteProof;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** What a divergence's report says now of a block that the database has lost (D3). */
enum WitnessVerdict {
  VALID,
  /** The witness holds all that the failed execution read, so this one goes another way. */
  READS_MORE,
  NO_SIGN_OF_A_MEND;

  private static final Logger log = LoggerFactory.getLogger(WitnessVerdict.class);

  /** The block's hash vouches for all that is in the witness. */
  static WitnessVerdict of(Header rejected, Path report, BlockImporter importer) {
    try {
      Witness witness =
          Witness.decode(
              Hex.decode(Json.parse(Files.readString(report)).required("witness").asString()));
      return witness.block().header().equals(rejected)
              && importer.replay(witness) instanceof Verdict.Valid
          ? VALID
          : NO_SIGN_OF_A_MEND;
    } catch (IncompleteProof _) {
      return READS_MORE;
    } catch (IOException
        | JacksonException
        | IllegalArgumentException
        | DecodeException
        | LocalFault e) {
      log.warn("{} holds no witness that can be replayed: {}", report, e.toString());
      return NO_SIGN_OF_A_MEND;
    }
  }
}
