package kestrel.statesync;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.store.api.FinalHeader;

/** The finalized headers that lead, set by set, from a trusted block to the latest one known. */
public final class ValidatorSetProof {
  /** One peer may be behind, or pretend to be. */
  private static final int ANSWERS_WITH_NO_NEWS = 4;

  private final Hash genesisHash;
  private final SyncPeers source;
  private final List<FinalHeader> proven = new ArrayList<>();
  private Checkpoint last;

  public ValidatorSetProof(Hash genesisHash, SyncPeers source, Checkpoint trusted) {
    this.genesisHash = genesisHash;
    this.source = source;
    this.last = trusted;
  }

  /** The latest block that is trusted or proven. */
  public Checkpoint last() {
    return last;
  }

  /** Every change block so far, and then the last finalized block if it is not one. */
  List<FinalHeader> proven() {
    return List.copyOf(proven);
  }

  /**
   * Starts from the change block with this hash, which announced this set, on the operator's word.
   */
  public void trust(long setId, Hash changeBlock) throws InterruptedException {
    while (setId > last.setId()) {
      for (Justifications.Item item :
          items(source.ask(id -> new GetJustifications(id, setId - 1)))) {
        Header header = item.header();
        if (header.hash().equals(changeBlock) && header.announcement() != null) {
          last = new Checkpoint(header, setId, header.announcement());
          // Its justification is by a set that we never learned, so it is not kept or served.
          proven.add(new FinalHeader(header, null, setId));
          return;
        }
      }
      StateSync.pauseBecause("no peer has shown the checkpoint " + changeBlock.brief() + " yet");
    }
  }

  void extend() throws InterruptedException {
    for (int quiet = 0; quiet < ANSWERS_WITH_NO_NEWS; ) {
      long setId = last.setId();
      SyncPeers.Reply reply = source.ask(id -> new GetJustifications(id, setId));
      for (Justifications.Item item : items(reply)) {
        if (item.header().number() > last.header().number() && !accept(item)) {
          reply.blame().accept("its justification is not valid");
          break;
        }
      }
      quiet = last.setId() > setId ? 0 : quiet + 1;
    }
  }

  private boolean accept(Justifications.Item item) {
    if (!item.justification().target().equals(item.header().id())
        || !isOnChain(item)
        || ValidJustification.check(item.justification(), last.setId(), last.set()).isEmpty()) {
      return false;
    }
    if (!proven.isEmpty() && proven.getLast().header().announcement() == null) {
      proven.removeLast();
    }
    last = last.movedTo(item.header());
    proven.add(new FinalHeader(item.header(), item.justification(), last.setId()));
    return true;
  }

  /** Only votes for blocks that name this chain could be held against their signers (B3, F8). */
  private boolean isOnChain(Justifications.Item item) {
    Header header = item.header();
    boolean needsSeed = last.header().seed() != null || header.seed() != null;
    return (!needsSeed || header.names(genesisHash))
        && item.justification().staysOnChain(header, genesisHash);
  }

  private static List<Justifications.Item> items(SyncPeers.Reply reply) {
    return ((Justifications) reply.answer()).items();
  }
}
