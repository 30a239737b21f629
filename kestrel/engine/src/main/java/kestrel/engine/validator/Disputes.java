package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Reject;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/**
 * G4: what one node of a pair rejects and the other accepts. Nobody knows which is right, but both
 * accept the chain without the transaction that they disagree on.
 */
final class Disputes {
  private static final int KEPT = 16;
  private static final int MAX_SHUNNED = 4096;

  private final BlockTree tree;
  private final SignerSession session;
  private final Outbox outbox;

  /** The partner's rejections of blocks that this node has not judged yet. */
  private final Map<Hash, Reject> unjudged = new BoundedMap<>(KEPT);

  /** Those that this node accepts, until it has its own prints to compare. */
  private final Map<Hash, Reject> comparing = new BoundedMap<>(KEPT);

  /** The first transaction that differed in each dispute. Later ones may only be its victims. */
  private final Set<Hash> shunned = BoundedMap.newSet(MAX_SHUNNED);

  /** This node's last draft, while its slot may still get another. */
  private @Nullable Block draft;

  private long disputedSlot = -1;
  private final Set<Hash> leftOutInSlot = new HashSet<>();
  private int disputesInSlot;

  Disputes(BlockTree tree, SignerSession session, Outbox outbox) {
    this.tree = tree;
    this.session = session;
    this.outbox = outbox;
  }

  /** Any Reject may have been lost with the old connection, and the bans may have been lifted. */
  void reconnect() {
    tree.liftBans();
    shunned.clear();
    tree.blocks().stream()
        .filter(block -> block.status == BlockStatus.REJECTED)
        .forEach(block -> rejected(block.header));
  }

  void rejected(Header header) {
    outbox.ask(new Effect.TakePrints(header, null));
  }

  void rejectedDraft(Block theirs) {
    outbox.ask(new Effect.TakePrints(theirs.header(), theirs.body()));
  }

  void drafted(Block own) {
    draft = own;
  }

  void receive(Reject reject) {
    if (!reject.draft()) {
      tree.ban(reject.hash());
      unjudged.put(reject.hash(), reject);
      session.send(new SignerMessage.Consent(reject.hash()));
    } else if (draft != null && draft.hash().equals(reject.hash())) {
      comparing.put(reject.hash(), reject);
      outbox.ask(new Effect.TakePrints(draft.header(), draft.body()));
    }
  }

  /** A ban often comes before this node's own verdict. */
  void compareWhatIsJudged() {
    for (Reject reject : unjudged.isEmpty() ? List.<Reject>of() : List.copyOf(unjudged.values())) {
      LiveBlock block = tree.find(reject.hash());
      if (block != null && block.isValid() && !block.isFinalized()) {
        unjudged.remove(reject.hash());
        comparing.put(reject.hash(), reject);
        outbox.ask(new Effect.TakePrints(block.header, null));
      }
    }
  }

  /** Says whether this node's draft has failed, and another is worth making. */
  boolean printed(Event.Printed own) {
    Header header = own.asked().header();
    boolean isDraft = own.asked().draftBody() != null;
    Reject theirs = comparing.remove(header.hash());
    if (theirs == null) {
      if (isDraft ? !isOwnDraft(header) : isRejected(header)) {
        session.send(new Reject(header.hash(), isDraft, own.prints()));
      }
      return false;
    }
    List<Hash> differing = differing(own, theirs.prints());
    differing.stream().limit(1).forEach(shunned::add);
    outbox.ask(new Effect.Dispute(header, own.asked().draftBody(), differing));
    if (!isOwnDraft(header)) {
      return false;
    }
    if (header.slot() != disputedSlot) {
      disputedSlot = header.slot();
      disputesInSlot = 0;
      leftOutInSlot.clear();
    }
    leftOutInSlot.addAll(differing);
    disputesInSlot += differing.isEmpty() ? 2 : 1;
    return !own.transactions().isEmpty();
  }

  /** First without what differed; if that is rejected too, or nothing differed, an empty block. */
  Effect.Build restrict(Effect.Build build) {
    List<Hash> leftOut = new ArrayList<>(shunned);
    if (build.slot() != disputedSlot) {
      return build.without(leftOut);
    }
    leftOut.addAll(leftOutInSlot);
    return disputesInSlot > 1 ? build.limitedTo(0) : build.without(leftOut);
  }

  private boolean isOwnDraft(Header header) {
    return draft != null && draft.header().equals(header);
  }

  private boolean isRejected(Header header) {
    return tree.find(header.hash()) instanceof LiveBlock block
        && block.status == BlockStatus.REJECTED;
  }

  private static List<Hash> differing(Event.Printed own, List<Long> theirs) {
    return IntStream.range(0, Math.min(own.prints().size(), theirs.size()))
        .filter(index -> !own.prints().get(index).equals(theirs.get(index)))
        .mapToObj(own.transactions()::get)
        .toList();
  }
}
