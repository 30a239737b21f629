package kestrel.rpc;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Map;
import java.util.function.Function;
import kestrel.chain.BlockImporter;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import org.jspecify.annotations.Nullable;

/** The program's two queries of fees, as JSON, for tools that decode no SCALE. */
record FeeMethods(ChainView view, BlockImporter importer) {
  void addTo(Methods methods) {
    methods.add("payment_queryInfo", arguments -> ask("query_info", arguments, FeeMethods::info));
    methods.add(
        "payment_queryFeeDetails",
        arguments -> ask("query_fee_details", arguments, FeeMethods::details));
  }

  private Object ask(String query, Arguments arguments, Function<ScaleReader, Object> shape) {
    byte[] transaction = arguments.bytes(0);
    byte[] data = new ScaleWriter().raw(transaction).u32(transaction.length).toBytes();
    String name = "TransactionPaymentApi_" + query;
    byte[] answer =
        view.at(
            arguments.optionalHash(1),
            at -> ProgramMethods.present(importer.query(at, name, data), name));
    try {
      return ScaleReader.decode(answer, shape);
    } catch (DecodeException _) {
      throw RpcError.invalidParams("the program answers in another form; use state_call");
    }
  }

  private static Object info(ScaleReader in) {
    Map<String, Long> weight = Map.of("ref_time", in.compact(), "proof_size", in.compact());
    in.expect(new byte[1], "the normal class");
    return Map.of("weight", weight, "class", "normal", "partialFee", amount(in).toString());
  }

  private static Object details(ScaleReader in) {
    Object terms =
        in.option(each ->
            Map.of(
                "baseFee",
                hexAmount(each),
                "lenFee",
                hexAmount(each),
                "adjustedWeightFee",
                hexAmount(each)));
    var _ = amount(in); // The tip, which Polkadot's answer leaves out.
    return Collections.<String, @Nullable Object>singletonMap("inclusionFee", terms);
  }

  private static String hexAmount(ScaleReader in) {
    return "0x" + amount(in).toString(16);
  }

  private static BigInteger amount(ScaleReader in) {
    BigInteger amount = BigInteger.ZERO;
    for (int shift = 0; shift < 128; shift += Integer.SIZE) {
      amount = amount.or(BigInteger.valueOf(in.u32()).shiftLeft(shift));
    }
    return amount;
  }
}
