package lab.sim;

import java.util.BitSet;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.SignatureCheck;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Votes;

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
      case Event.Checked(SignatureCheck.OfJustification check, int good, _) ->
          "Checked " + check.justification().target() + ": " + good + " good";
      default -> what.toString().replaceAll("(0x\\p{XDigit}{8})\\p{XDigit}+", "$1");
    };
  }
}
