package kestrel.engine.copies;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;

/**
 * Counts the transactions that rely on each keeper, and says what the list must hold (R5.4). A
 * keeper that nothing relies on is struck, so that a later recall does not wait for it in vain.
 */
final class Reliance {
  private final PeerContext context;
  private final Timer timer;
  private final Map<ListedKeeper, Long> counts = new LinkedHashMap<>();
  private List<ListedKeeper> atStart = List.of();
  private List<ListedKeeper> noted = List.of();

  Reliance(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  /** These stay listed until {@link #restored}, since it is not yet known what they hold. */
  void begin(List<ListedKeeper> listed) {
    atStart = listed;
    noted = listed;
    add(listed);
  }

  /** Any of them may hold a transaction from before the start. */
  List<ListedKeeper> atStart() {
    return atStart;
  }

  void restored() {
    remove(atStart);
    atStart = List.of();
  }

  void add(List<ListedKeeper> keepers) {
    keepers.forEach(keeper -> counts.merge(keeper, 1L, Long::sum));
  }

  void remove(List<ListedKeeper> keepers) {
    for (ListedKeeper keeper : keepers) {
      if (counts.compute(keeper, (_, count) -> count == null || count == 1 ? null : count - 1)
          == null) {
        // While payments flow, the next note does it at no cost.
        timer.after(context.units(1));
      }
    }
  }

  void note(List<Hash> copied) {
    noted = List.copyOf(counts.keySet());
    context.emit(new Effect.NoteKeepers(noted, copied));
  }

  void advance() {
    if (timer.fires() && !counts.keySet().equals(Set.copyOf(noted))) {
      note(List.of());
    }
  }
}
