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
    Consumer<RuntimeException> failures,
    TrustedProxies proxies,
    CallRate rate,
    RpcMeter meter) {
  /** For clients that come directly, and are neither limited in their calls nor counted. */
  public Service(
      Methods methods,
      RpcAccess access,
      RpcLimits limits,
      Consumer<Refusal> refusals,
      Consumer<RuntimeException> failures) {
    this(
        methods,
        access,
        limits,
        refusals,
        failures,
        TrustedProxies.NONE,
        CallRate.UNLIMITED,
        RpcMeter.NONE);
  }

  public Service withConnections(int most) {
    return new Service(
        methods, access, limits.withConnections(most), refusals, failures, proxies, rate, meter);
  }

  void count(Refusal refusal) {
    refusals.accept(refusal);
  }
}
