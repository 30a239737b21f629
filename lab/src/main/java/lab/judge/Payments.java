package lab.judge;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import lab.load.Spread;
import lab.load.Ticket;
import lab.load.Wait;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Some of the payments that the streams meant to send, and how they fared. */
record Payments(List<Payment> each) {
  /**
   * @param refusalSeconds how long it waited for its first refusal, if it had one
   */
  record Payment(
      String stream,
      boolean isScored,
      Wait waited,
      @Nullable Double refusalSeconds,
      boolean wasGivenUp) {
    static Payment of(JsonNode line) {
      long sentMillis = line.get("sent").asLong();
      Ticket.Notice notice =
          line.has("block")
              ? new Ticket.Notice(
                  line.get("node").asString(), History.hash(line, "block"), History.time(line))
              : null;
      return new Payment(
          line.path("stream").asString(""),
          line.path("scored").asBoolean(false),
          new Wait(sentMillis, notice),
          line.has("refused_at") ? (line.get("refused_at").asLong() - sentMillis) / 1e3 : null,
          line.path("outcome").asString("").equals(Ticket.REFUSED));
    }
  }

  /** One that the lab had no sender for was not refused, and waits for ever. */
  static Payments in(History history) {
    return new Payments(
        Stream.concat(history.lines("transaction").stream(), history.lines("unsent").stream())
            .map(Payment::of)
            .toList());
  }

  Payments scored() {
    return where(Payment::isScored);
  }

  Payments of(String stream) {
    return where(payment -> payment.stream().equals(stream));
  }

  List<Wait> waits() {
    return each.stream().map(Payment::waited).toList();
  }

  /** A payment that was given up is infinite in {@code latency_s}, and left out of the next. */
  ObjectNode figures() {
    Spread refusals =
        Spread.of(
            each.stream()
                .map(Payment::refusalSeconds)
                .filter(seconds -> seconds != null)
                .mapToDouble(seconds -> seconds));
    return Json.object()
        .set("latency_s", latency())
        .set("accepted_latency_s", where(payment -> !payment.wasGivenUp()).latency())
        .set("refusal_s", Latency.json(refusals))
        .put("refused_share", (double) refusals.count() / Math.max(1, each.size()));
  }

  ObjectNode figuresDuring(List<Period> periods) {
    return where(payment -> isWithin(periods, payment.waited().intendedMillis()))
        .figures()
        .put("goodput_per_s", goodput(periods));
  }

  /** Counts by the time of finality, so that a backlog which drains later does not raise it. */
  double goodput(List<Period> periods) {
    long millis =
        periods.stream().mapToLong(period -> period.untilMillis() - period.fromMillis()).sum();
    Payments finalized =
        where(payment ->
            payment.waited().notice() instanceof Ticket.Notice notice
                && isWithin(periods, notice.atMillis()));
    return 1e3 * finalized.each().size() / Math.max(1, millis);
  }

  private ObjectNode latency() {
    return Latency.json(Spread.of(each.stream().mapToDouble(one -> one.waited().seconds())));
  }

  private Payments where(Predicate<Payment> holds) {
    return new Payments(each.stream().filter(holds).toList());
  }

  private static boolean isWithin(List<Period> periods, long millis) {
    return periods.stream().anyMatch(period -> period.holds(millis));
  }
}
