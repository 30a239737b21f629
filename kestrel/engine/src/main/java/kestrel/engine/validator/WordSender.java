package kestrel.engine.validator;

import kestrel.crypto.Key;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.ImportPace;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.forkchoice.WordPool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SigningRequest;

/** B8.1: shortly before each slot of which a key is an author, it says whether it is able. */
public final class WordSender {
  private final ChainParams params;
  private final SlotClock clock;
  private final BlockTree tree;
  private final WordPool words;
  private final ImportPace pace;
  private final LocalValidators keys;
  private final SealRules seals;

  /** The last slot that the keys have spoken for. */
  private long spokenSlot;

  public WordSender(ChainParams params, WordPool words, ImportPace pace, SealRules seals) {
    this.params = params;
    this.clock = seals.clock();
    this.tree = seals.tree();
    this.keys = seals.keys();
    this.words = words;
    this.pace = pace;
    this.seals = seals;
  }

  /** Says whether it has gone on to another slot. */
  public boolean speak() {
    if (keys.isEmpty() || clock.nowMillis() < dueMillis()) {
      return false;
    }
    spokenSlot = nextSlot();
    LiveBlock head = tree.head();
    boolean isInTime =
        params.slotStartMillis(spokenSlot) - clock.nowMillis() >= params.unitMillis() / 5;
    boolean givesWay = pace.givesWayIn(spokenSlot) && words.isAnotherAble(spokenSlot);
    for (Key author : words.authorsOf(spokenSlot, head)) {
      if (keys.find(author) instanceof LocalValidator own && own.voting) {
        boolean isAble =
            isInTime && !givesWay && seals.mayAuthor(author, spokenSlot, head) && pace.keepsUp();
        keys.order(own, new SigningRequest.SignWord(author, spokenSlot, isAble));
      }
    }
    return true;
  }

  /** On the slot clock. */
  public long dueMillis() {
    return Math.max(params.slotStartMillis(nextSlot()) - leadMillis(), params.slotStartMillis(0));
  }

  /** On short slots, a word from afar should reach those who wait to give way before they speak. */
  private long leadMillis() {
    if (pace.givesWayIn(nextSlot()) && !words.isAnotherAble(nextSlot())) {
      return params.unitMillis() / 4;
    }
    return params.slotsIn(1) > 1 ? 2 * params.unitMillis() / 5 : params.unitMillis() / 3;
  }

  private long nextSlot() {
    long slot = clock.slot();
    boolean hasClockGoneBack = spokenSlot > slot + params.slotsIn(1);
    return Math.max(slot, hasClockGoneBack ? 0 : spokenSlot) + 1;
  }
}
