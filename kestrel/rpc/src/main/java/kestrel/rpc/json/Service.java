package kestrel.rpc.json;

import java.util.function.Consumer;

/**
 * What a server offers, on what terms, and whom it tells of trouble.
 *
 * @param failures hears what a method or a feed threw, other than an {@link RpcError}
 */
public record Service(
    Methods methods,
    RpcAccess access,
    RpcLimits limits,
    Consumer<Refusal> refusals,
    Consumer<RuntimeException> failures) {
  void count(Refusal refusal) {
    refusals.accept(refusal);
  }
}
