package lab.diff;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ScheduleSeed;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A place for a block, and the key that the schedule (B2) gives it to, with the inherent that its
 * program will make.
 */
record Turn(Header parent, long slot, int rank, SigningKey author, @Nullable Transaction inherent) {
  ObjectNode build(List<Transaction> candidates) {
    return Json.request("build")
        .put("parent", parent.hash().toString())
        .put("slot", slot)
        .put("rank", rank)
        .set("transactions", Json.hexArray(candidates.stream().map(Transaction::encode).toList()));
  }

  /** A block that no builder made. It passes B3 and E6 whatever it holds, and so is executed. */
  Block forge(List<Transaction> transactions, Hash root, @Nullable ValidatorSet announcement) {
    Body body = new Body(transactions);
    UnsealedHeader header =
        new UnsealedHeader(
            parent.hash(), parent.number() + 1, root, body.root(), slot, rank, announcement);
    return new Block(seal(header.with(null, nextSeed()).over(body, inherent)), body);
  }

  /** What the real program states, unless the block ends an epoch. */
  private ScheduleSeed nextSeed() {
    return requireNonNullElse(parent.seed(), new ScheduleSeed(parent.hash(), parent.hash()));
  }

  Header seal(UnsealedHeader header) {
    return header.seal(author.sign(header.sealMessage()));
  }
}
