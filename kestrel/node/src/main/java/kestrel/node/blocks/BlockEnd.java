package kestrel.node.blocks;

import kestrel.engine.api.Effect;
import kestrel.execution.BuildResult;
import kestrel.protocol.block.ChainParams;

/** Why an author put no more into its block. At 90% load, one short block delays the next nine. */
enum BlockEnd {
  FULL("it is full"),
  SHEDDING("this node is shedding load, or finality has long stalled"),
  LATE("time ran out"),
  POOL_SPENT("the pool had no more that could run");

  final String reason;

  BlockEnd(String reason) {
    this.reason = reason;
  }

  static BlockEnd of(
      BuildResult.Draft draft, Effect.Build order, ChainParams params, boolean isLate) {
    if (draft.body().size() >= params.maxTransactions()
        || 10L * draft.body().encodedLength() >= 9L * params.maxBodyBytes()
        || draft.verdict().transactionsFuel() >= params.blockFuel() / 10 * 9) {
      return FULL;
    }
    if (draft.body().size() >= order.maxTransactions()) {
      return SHEDDING;
    }
    return isLate ? LATE : POOL_SPENT;
  }
}
