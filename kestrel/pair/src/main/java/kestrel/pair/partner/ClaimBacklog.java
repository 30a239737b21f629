package kestrel.pair.partner;

import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event.BacklogFound;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.SharedValidator;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.pair.ClaimMessage.Read;
import org.jspecify.annotations.Nullable;

/**
 * Shows the signer the finalized blocks that its logs have missed, in which a standby may have
 * taken over (G13.1). It goes down the stored chain from F, a page at a time.
 */
final class ClaimBacklog {
  private static final int PAGE_BLOCKS = 1024;

  /** Half of what the signer lets a node send (G11). */
  private static final int VALUES_IN_SLOT = 3 * Read.MAX_VALUES;

  private final KeyHolder.Parts parts;
  private final Collection<SharedValidator> keys;
  private final Function<List<Challenge>, Read> send;

  /** An answer to any earlier search is out of date. */
  private long searchId;

  private @Nullable BacklogFound page;
  private @Nullable Read unanswered;
  private long top;
  private long valuesRead;
  private boolean holdsUpTheNode = true;
  private long nextReadMillis = Long.MIN_VALUE;

  ClaimBacklog(
      KeyHolder.Parts parts,
      Collection<SharedValidator> keys,
      Function<List<Challenge>, Read> send) {
    this.parts = parts;
    this.keys = keys;
    this.send = send;
  }

  void begin() {
    stop();
    top = parts.tree().finalized().number();
    goOnFrom(top, false);
  }

  void stop() {
    searchId++;
    page = null;
    unanswered = null;
    valuesRead = 0;
    holdsUpTheNode = true;
  }

  /** Beyond a page's worth, it holds up only the keys that need more. */
  boolean holdsUpTheNode() {
    return holdsUpTheNode;
  }

  @Nullable Read unanswered() {
    return unanswered;
  }

  void found(BacklogFound found) {
    if (found.id() == searchId) {
      page = found;
      sendWhatIsDue();
    }
  }

  void sendWhatIsDue() {
    long timerMillis = parts.clock().timerMillis();
    if (page == null || unanswered != null) {
      return;
    }
    List<Challenge> values = page.candidates();
    if (values.isEmpty()) {
      finishPage();
    } else if (timerMillis >= nextReadMillis) {
      long slotMillis = parts.genesis().params().slotMillis();
      nextReadMillis = timerMillis + values.size() * slotMillis / VALUES_IN_SLOT;
      unanswered = send.apply(values);
    }
  }

  /** The keys have been told what the page counts. */
  void finishPage() {
    if (page instanceof BacklogFound done) {
      page = null;
      unanswered = null;
      valuesRead += done.candidates().size();
      goOnFrom(done.above(), done.isLacking());
    }
  }

  private void goOnFrom(long number, boolean isLacking) {
    keys.forEach(key -> key.noteReadAbove(number, isLacking));
    // A page ends where any key's backlog does, so each key has all of it or none.
    OptionalLong end =
        keys.stream().mapToLong(SharedValidator::readUpTo).filter(each -> each < number).max();
    boolean goesOn = end.isPresent() && !isLacking;
    holdsUpTheNode = goesOn && top - number < PAGE_BLOCKS && valuesRead < Read.MAX_VALUES;
    if (goesOn) {
      long above = Math.max(end.getAsLong(), number - PAGE_BLOCKS);
      parts.outbox().ask(new Effect.FindBacklog(searchId, above, number, parts.genesis().params()));
    }
  }
}
