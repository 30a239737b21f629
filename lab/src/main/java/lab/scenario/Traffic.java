package lab.scenario;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stream of transactions. Rates are for the whole network, in transactions a second.
 *
 * @param rampMillis how long it takes to rise from nothing to its rate
 * @param endpoints where they are submitted; by default, to the Kestrel nodes if there are any
 * @param scored whether their wait counts toward latency
 * @param mustFinalize whether one that is never finalized breaks a promise
 * @param keyBytes the length of a put's random key; with 0, it is one of 256 short ones
 * @param resends whether one that a node has accepted is ever sent again, which needs a reason
 * @param givesUp whether one that is refused is never sent again
 */
public record Traffic(
    String name,
    double rate,
    long fromMillis,
    long untilMillis,
    long rampMillis,
    Burst burst,
    @Nullable Target endpoints,
    boolean scored,
    boolean mustFinalize,
    boolean resends,
    boolean givesUp,
    double skew,
    Map<Op, Integer> ops,
    int keyBytes,
    int valueBytes,
    int loops,
    long tip,
    Signing signing,
    Noise noise) {

  private static final Map<Op, Integer> EVERYDAY = Map.of(Op.MIX, 249, Op.PAYOUT, 1);

  /** {@code MIX} is the lab's usual mix, a quarter of which is not transfers. */
  public enum Op {
    MIX,
    TRANSFER,
    PAYOUT,
    PUT,
    COMPUTE,
    FAILING
  }

  /** The last {@code lengthMillis} of every {@code everyMillis} have another rate. */
  public record Burst(long everyMillis, long lengthMillis, double rate) {}

  /**
   * How its senders choose an era and a tip.
   *
   * @param tipQuotes the tip of a stock wallet or a bot, as a multiple of its quote
   * @param budget the highest price at which a bot signs, as a multiple of the base
   * @param signsAgain whether a bot replaces what it has waiting at each new price
   * @param backdates how many blocks behind the head a bot's transactions are born
   * @param addresses how many the bots share, each in a subnet of its own
   * @param eraBlocks how long the payments of a plain wallet or a till last, or 0 for ever
   */
  public record Signing(
      Kind kind,
      double tipQuotes,
      double budget,
      boolean signsAgain,
      int backdates,
      int addresses,
      int eraBlocks) {
    private static final int USUAL_ERA = 64;
    private static final int SHORTEST_ERA = 4;
    private static final int LONGEST_ERA = 4_096;

    /** {@code PLAIN} asks for no quote. Nor does {@code TILL}, which waits for a receipt. */
    public enum Kind {
      PLAIN,
      TILL,
      STOCK,
      BOT
    }

    public boolean followsThePrice() {
      return kind == Kind.STOCK || kind == Kind.BOT;
    }

    static Signing read(Section in, boolean hasSteps) {
      // No wallet here signs again, and a step may cut a node off for longer than the usual era.
      int era = in.count("era", hasSteps ? LONGEST_ERA : USUAL_ERA);
      if (era != 0 && (Integer.bitCount(era) != 1 || era < SHORTEST_ERA || era > LONGEST_ERA)) {
        throw in.wrong("era", "must be a power of two from 4 to 4096, or 0 for none");
      }
      return new Signing(
          Kind.valueOf(
              in.choice("wallet", "plain", "till", "stock", "bot").toUpperCase(Locale.ROOT)),
          in.number("tip_quotes", 0),
          in.number("budget", Double.POSITIVE_INFINITY),
          in.flag("signs_again", false),
          in.count("backdates", 0),
          in.count("addresses", 1),
          era);
    }
  }

  /** The share of transactions that come with each kind of trouble. */
  public record Noise(
      double invalid, double duplicate, double replayed, double reordered, double rival) {
    boolean spendsNonces() {
      return duplicate + replayed + reordered + rival > 0;
    }
  }

  static Traffic read(String name, Section in, boolean hasSteps) {
    Section burst = in.section("burst");
    Section noise = in.section("noise");
    Section weights = in.section("ops");
    Map<Op, Integer> ops = new EnumMap<>(Op.class);
    for (Op op : Op.values()) {
      ops.put(
          op,
          weights.count(
              op.name().toLowerCase(Locale.ROOT),
              in.has("ops") ? 0 : EVERYDAY.getOrDefault(op, 0)));
    }
    if (ops.values().stream().allMatch(weight -> weight == 0)) {
      throw in.wrong(
          "ops", "must give some weight to mix, transfer, payout, put, compute or failing");
    }
    Traffic stream =
        new Traffic(
            name,
            in.number("rate", 10),
            in.millis("from", "0 s"),
            in.millis("until", Scenario.FOREVER),
            in.millis("ramp", "0 s"),
            new Burst(
                Math.max(1, burst.millis("every", Scenario.FOREVER)),
                burst.millis("for", "0 s"),
                burst.number("rate", 0)),
            in.has("endpoints") ? Target.read(in.section("endpoints")) : null,
            in.flag("scored", true),
            in.flag("must_finalize", true),
            !in.text("resends_because", "").isBlank(),
            in.flag("gives_up", false),
            in.number("skew", 0.9),
            ops,
            in.count("key_bytes", 0),
            in.count("value_bytes", 1_024),
            in.count("loops", 10_000),
            (long) in.number("tip", 0),
            Signing.read(in, hasSteps),
            new Noise(
                noise.number("invalid", 0),
                noise.number("duplicate", 0),
                noise.number("replayed", 0),
                noise.number("reordered", 0),
                noise.number("rival", 0)));
    if (stream.givesUp() && stream.signing().kind() == Signing.Kind.BOT) {
      throw in.wrong("gives_up", "is not for bots, which watch nothing");
    }
    if (stream.givesUp() && stream.noise().spendsNonces()) {
      throw in.wrong("gives_up", "allows no noise but `invalid`, which cannot use a nonce");
    }
    return stream;
  }

  public double rateAt(long sinceGenesisMillis) {
    long left = burst.everyMillis() - sinceGenesisMillis % burst.everyMillis();
    double full = left <= burst.lengthMillis() ? burst.rate() : rate;
    long ageMillis = sinceGenesisMillis - fromMillis;
    return ageMillis < rampMillis ? full * ageMillis / rampMillis : full;
  }

  public double peakRate() {
    return Math.max(rate, burst.rate());
  }
}
