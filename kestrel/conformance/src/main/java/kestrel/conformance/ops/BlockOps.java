package kestrel.conformance.ops;

import java.util.List;
import java.util.Optional;
import kestrel.chain.ImportResult;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.execution.Authorship;
import kestrel.execution.BuildResult;
import kestrel.execution.Verdict;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.stake.StatementSigner;
import tools.jackson.databind.node.ObjectNode;

/** The ops of C4 that execute a block. */
record BlockOps(TargetChain chain, OpRequest request) {
  private static final long SLOT_BOUND = 1L << 48;

  ObjectNode build() {
    Header parent = chain.extensible(request.get("parent").hash());
    if (parent == null) {
      throw new IllegalArgumentException("the parent is not known, or is below the last finalized");
    }
    long slot = request.get("slot").number();
    if (slot <= parent.slot() || slot >= SLOT_BOUND) {
      throw new IllegalArgumentException("the slot must be above the parent's, and below 2^48");
    }
    long rank = request.get("rank").number();
    SigningKey author = chain.secretOf(chain.author(parent, slot, rank));
    List<Transaction> candidates =
        request.get("transactions").byteStrings().stream().map(Transaction::decode).toList();
    Hash genesis = chain.store().genesis().hash();
    StatementSigner signer = (_, statement) -> Optional.of(author.sign(statement.message(genesis)));
    Authorship turn = chain.importer().turn(parent, slot, (int) rank, author.key(), signer);
    return switch (chain.importer().build(parent, turn, Candidates.of(candidates), () -> false)) {
      case BuildResult.Draft draft -> {
        Block block = chain.importer().adopt(draft, seal(draft.header(), author));
        ObjectNode answer = Results.result(block.hash(), draft.verdict());
        yield traced(answer.put("block", Hex.encode(block.encode())), block, author.key());
      }
      case BuildResult.NoBlock none -> {
        // The last attempt had no transactions, and failed before its root could matter.
        UnsealedHeader empty =
            new UnsealedHeader(
                    parent.hash(),
                    parent.number() + 1,
                    Hash.ZERO,
                    Hash.ZERO,
                    slot,
                    (int) rank,
                    null)
                .with(turn.draw(), null);
        Block attempt = new Block(seal(empty, author), Body.EMPTY);
        yield traced(Results.rejected(none.cause()), attempt, author.key());
      }
    };
  }

  ObjectNode importBlock() {
    Block block;
    try {
      block = Block.decode(request.get("block").bytes());
    } catch (DecodeException e) {
      return unexecuted("decode", String.valueOf(e.getMessage()));
    }
    ImportResult result =
        chain.extensible(block.header().parentHash()) == null
            ? new ImportResult.Orphaned()
            : chain.importer().importBlock(block);
    return switch (result) {
      case ImportResult.Orphaned _ ->
          unexecuted("parent", "it is not known, or is below the last finalized block");
      case ImportResult.Refused(BlockFault fault) ->
          unexecuted(fault == BlockFault.BODY ? "body" : "header", fault.explanation());
      case ImportResult.Executed(Verdict verdict, Key author) ->
          traced(Results.result(block.hash(), verdict), block, author);
    };
  }

  ObjectNode witness() {
    Block block = Block.decode(request.get("block").bytes());
    Header parent = chain.known(block.header().parentHash());
    if (parent == null) {
      throw new IllegalArgumentException("the parent is not known");
    }
    Key author = chain.author(parent, block.header().slot(), block.header().rank());
    byte[] witness = chain.importer().witness(block, author).encode();
    return Json.object().put("witness", Hex.encode(witness));
  }

  private ObjectNode unexecuted(String rule, String reason) {
    ObjectNode answer = Results.rejected(rule, reason);
    return request.flag("trace") ? answer.set("calls", Results.calls(List.of())) : answer;
  }

  /** A trace comes from a second run, so that asking for one changes nothing in the first. */
  private ObjectNode traced(ObjectNode answer, Block block, Key author) {
    if (request.flag("trace")) {
      var report = chain.importer().trace(block, author, Detail.HOST_CALLS);
      answer.set("calls", Results.calls(report.calls()));
    }
    return answer;
  }

  private static Header seal(UnsealedHeader header, SigningKey author) {
    return header.seal(author.sign(header.sealMessage()));
  }
}
