package kestrel.rpc.json;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.scale.DecodeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A request's positional parameters. Null counts as omitted (R1); a wrong one names its place. */
public final class Arguments {
  private final JsonNode values;
  private final String address;
  private final long behindMillis;
  private final Set<Hash> accepted;
  private final HangUp hangUp;
  private @Nullable CompletableFuture<Optional<RpcError>> hold;
  private @Nullable Object prepared;
  private boolean waitsBriefly;
  private @Nullable CompletableFuture<?> news;

  Arguments(JsonNode values, String address, Set<Hash> accepted, long behindMillis, HangUp hangUp) {
    this.hangUp = hangUp;
    this.behindMillis = behindMillis;
    this.accepted = accepted;
    this.values = values;
    this.address = address;
  }

  /** Of the client, whose share pays for whatever the call leaves behind (R4). */
  public String address() {
    return address;
  }

  /** For how long the node has read its client's socket more slowly than that was filled. */
  public long behindMillis() {
    return behindMillis;
  }

  /** What its {@link Methods.Group} has left for the call, if it was in one. */
  public @Nullable Object prepared() {
    return prepared;
  }

  public void prepare(Object result) {
    prepared = result;
  }

  /** The last transactions that this WebSocket, or this HTTP request, had accepted (R2.2). */
  public Set<Hash> acceptedOnConnection() {
    return accepted;
  }

  /**
   * If the call succeeds, its reply waits for this, on no thread. An error takes the result's
   * place.
   */
  public void holdReply(CompletableFuture<Optional<RpcError>> until) {
    hold = until;
  }

  /** A call that waits must let go of all that it holds, if its client leaves before it is done. */
  public void ifClientLeavesBefore(CompletableFuture<?> done, Runnable letGo) {
    hangUp.ifBefore(done, letGo);
  }

  @Nullable CompletableFuture<Optional<RpcError>> hold() {
    return hold;
  }

  /** The server tries the call again for a moment, before it sends this result (R3.3). */
  public void waitBriefly() {
    waitsBriefly = true;
  }

  /** The same, but it tries again only when this completes, which it must within seconds. */
  public void waitBriefly(CompletableFuture<?> until) {
    waitsBriefly = true;
    news = until;
  }

  @Nullable CompletableFuture<?> news() {
    return news;
  }

  boolean waitsBriefly() {
    return waitsBriefly;
  }

  public boolean has(int place) {
    return values.hasNonNull(place);
  }

  public boolean isNumber(int place) {
    return values.path(place).isNumber();
  }

  /** Reads a string, through a parser that throws on text that it does not accept. */
  public <T> T parsed(int place, Function<String, T> parser) {
    return parse(place, values.path(place), parser);
  }

  public byte[] bytes(int place) {
    return parsed(place, Hex::decode);
  }

  public @Nullable Hash optionalHash(int place) {
    return has(place) ? parsed(place, Hash::fromHex) : null;
  }

  public List<byte[]> listOfBytes(int place, int maxCount) {
    return listOf(place, maxCount, Hex::decode);
  }

  public <T> List<T> listOf(int place, int maxCount, Function<String, T> parser) {
    JsonNode list = values.path(place);
    if (!list.isArray() || list.size() > maxCount) {
      throw wrong(place, "expected an array of at most " + maxCount + " items");
    }
    List<T> items = new ArrayList<>();
    list.forEach(item -> items.add(parse(place, item, parser)));
    return items;
  }

  /** A JSON number or a hex string, from 0 to {@code max}. */
  public long number(int place, long max) {
    JsonNode value = values.path(place);
    long number =
        value.isIntegralNumber() && value.canConvertToLong()
            ? value.longValue()
            : parsed(place, Arguments::digits);
    if (number < 0 || number > max) {
      throw wrong(place, "expected a number from 0 to " + max);
    }
    return number;
  }

  /** Not {@link Long#decode}, which would read "010" as 8. */
  private static long digits(String text) {
    return text.startsWith("0x") ? Long.parseLong(text.substring(2), 16) : Long.parseLong(text);
  }

  private static <T> T parse(int place, JsonNode value, Function<String, T> parser) {
    if (!value.isString()) {
      throw wrong(place, value.isMissingNode() ? "it is missing" : "it has the wrong type");
    }
    try {
      return parser.apply(value.stringValue());
    } catch (IllegalArgumentException | DecodeException e) {
      throw wrong(place, String.valueOf(e.getMessage()));
    }
  }

  private static RpcError wrong(int place, String why) {
    return RpcError.invalidParams("parameter " + (place + 1) + ": " + why);
  }
}
