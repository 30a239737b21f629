package kestrel.pair.signer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Learns and saves how high the nodes' chains are (G13.3). That costs two syncs, so it is done only
 * while an operator may come to need it: in a stall, or while a log is untrusted.
 */
final class SavedHeight {
  private static final int STALL_UNITS = 2;

  private final Attendance attendance;
  private final BooleanSupplier isAnyUntrusted;
  private final LongConsumer save;
  private final Allowance looks;
  private final long stallMillis;
  private @Nullable Long saved;

  SavedHeight(
      Attendance attendance, long unitMillis, BooleanSupplier isAnyUntrusted, LongConsumer save) {
    this.attendance = attendance;
    this.isAnyUntrusted = isAnyUntrusted;
    this.save = save;
    this.looks = new Allowance(1, 1, unitMillis);
    this.stallMillis = STALL_UNITS * unitMillis;
  }

  /** Gives what the nodes are to be asked. */
  List<Delivery> update(long nowMillis) {
    if (!looks.take(nowMillis)) {
      return List.of();
    }
    List<Seat> present = attendance.seats().stream().filter(Seat::isPresent).toList();
    if (present.stream().anyMatch(seat -> nowMillis - seat.finalizedMillis < stallMillis)
        && !isAnyUntrusted.getAsBoolean()) {
      keep(Seat.NO_HEIGHT); // The chain is growing past any that was saved.
      return List.of();
    }
    present.stream()
        .mapToLong(seat -> seat.height)
        .filter(height -> height != Seat.NO_HEIGHT)
        .min()
        .ifPresent(this::keep);
    List<Delivery> asks = new ArrayList<>();
    for (Seat seat : present) {
      if (seat.progress instanceof Progress told
          && told.finalizedSlot() > 0
          && !told.finalized().equals(seat.shownFinalized)) {
        asks.add(new Delivery(seat.index, new AskBlock(told.finalized())));
        // A node that has joined at F lacks its body.
        asks.add(new Delivery(seat.index, new AskVotes(told.position().setId())));
      }
    }
    return asks;
  }

  private void keep(long height) {
    if (saved == null || saved != height) {
      saved = height;
      save.accept(height);
    }
  }
}
