package lab.scenario;

/**
 * A stream of questions about the state, {@code rate} a second over the whole network.
 *
 * @param best the share asked at the head; the rest are at finalized blocks
 * @param absent the share that ask for a key that was never set
 * @param explores whether it asks every kind of question, about old blocks and forks as well
 */
public record Reads(
    String name, double rate, Target endpoints, double best, double absent, boolean explores) {
  static Reads read(String name, Section in) {
    return new Reads(
        name,
        in.number("rate", 10),
        Target.read(in.section("endpoints")),
        in.number("best", 0.4),
        in.number("absent", 0.1),
        in.flag("explores", false));
  }
}
