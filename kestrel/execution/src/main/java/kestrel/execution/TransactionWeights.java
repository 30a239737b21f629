package kestrel.execution;

import java.util.Collections;
import java.util.List;
import kestrel.execution.host.BlockContext;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.sandbox.Program;

/** Reads the fuel that transactions pay for from the program's quote of their fees (R5.1). */
final class TransactionWeights {
  private static final String EXPORT = "TransactionPaymentApi_query_info";

  private TransactionWeights() {}

  static List<Long> of(
      List<Transaction> all, BlockContext context, Program program, CallSession session) {
    return program.hasQuery(EXPORT)
        ? all.stream().map(each -> of(each, context, session)).toList()
        : Collections.nCopies(all.size(), 0L);
  }

  private static long of(Transaction transaction, BlockContext context, CallSession session) {
    int length = transaction.encodedLength();
    byte[] input =
        context.input(length + Integer.BYTES).raw(transaction.encode()).u32(length).toBytes();
    byte[] output = session.call(EXPORT, input, context.params().admitFuel()).output();
    try {
      return new ScaleReader(output).compactU64();
    } catch (DecodeException _) {
      return 0;
    }
  }
}
