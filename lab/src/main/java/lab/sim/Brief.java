package lab.sim;

import java.util.BitSet;
import kestrel.codec.wire.Blocks;
import kestrel.codec.wire.Votes;
import kestrel.consensus.Effect;
import kestrel.consensus.Event;
import kestrel.consensus.net.Check;

/** Events and effects in a line of the trace. */
final class Brief {
  private Brief() {}

  static String of(Object what) {
    return switch (what) {
      case Event.Received received -> received.peer() + " " + of(received.message());
      case Effect.Send send -> send.peer() + " " + of(send.message());
      case Votes votes -> votes.ballot() + " by " + BitSet.valueOf(votes.included());
      case Blocks blocks ->
          "Blocks "
              + blocks.items().stream()
                  .map(item -> item.header() + (item.body() == null ? "" : "+"))
                  .toList();
      case Effect.Persist persist ->
          "Persist " + persist.rounds().position() + " " + persist.headers();
      case Effect.Finalize finalize -> "Finalize " + finalize.chain();
      case Event.Checked(Check.OfJustification check, int good, _) ->
          "Checked " + check.justification().target() + ": " + good + " good";
      default -> what.toString().replaceAll("(0x\\p{XDigit}{8})\\p{XDigit}+", "$1");
    };
  }
}
