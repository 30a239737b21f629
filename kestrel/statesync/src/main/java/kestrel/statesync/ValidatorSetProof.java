package kestrel.statesync;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.store.api.FinalHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The finalized headers that lead, set by set, from a trusted block to the latest one known. */
public final class ValidatorSetProof {
  private static final Logger log = LoggerFactory.getLogger(ValidatorSetProof.class);

  /** One peer may be behind, or pretend to be. */
  private static final int ANSWERS_WITH_NO_NEWS = 4;

  /** Peers are asked in turn, so this gives each of the twelve more than one chance. */
  private static final int TRIES_FOR_CHECKPOINT = 30;

  private static final int TRIES_BETWEEN_ASKING_EACH = 10;
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private final Hash genesisHash;
  private final SyncPeers source;
  private final List<FinalHeader> proven = new ArrayList<>();
  private Checkpoint trusted;
  private Checkpoint last;

  public ValidatorSetProof(Hash genesisHash, SyncPeers source, Checkpoint trusted) {
    this.genesisHash = genesisHash;
    this.source = source;
    this.trusted = trusted;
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
    trust(setId, changeBlock, PAUSE);
  }

  void trust(long setId, Hash changeBlock, Duration pause) throws InterruptedException {
    for (int tries = 1; setId > last.setId(); tries++) {
      List<Header> headers = new ArrayList<>(shown(source, setId, changeBlock));
      // Peers that take turns may split a try's two requests the same way every time.
      if (tries % TRIES_BETWEEN_ASKING_EACH == 0) {
        for (SyncPeers.Peer peer : source.peers()) {
          headers.addAll(shown(peer.source(), setId, changeBlock));
        }
      }
      for (Header header : headers) {
        if (header.hash().equals(changeBlock) && header.announcement() != null) {
          last = new Checkpoint(header, setId, header.announcement());
          trusted = last;
          // Its justification is by a set that we never learned, so it is not kept or served.
          proven.add(new FinalHeader(header, null, setId));
          return;
        }
      }
      String problem = "no peer has shown that " + changeBlock.brief() + " announced set " + setId;
      if (tries == TRIES_FOR_CHECKPOINT) {
        throw new OperatorError(
            "not joining: "
                + problem
                + ". Check the checkpoint's number and hash, or get a fresh one. If both are"
                + " right, check that the boot nodes have caught up, and run this again.");
      }
      log.warn("Waiting: {}", problem);
      Thread.sleep(pause);
    }
  }

  /** The hash is the proof. A peer that has itself joined keeps no justification of this block. */
  private static List<Header> shown(SyncPeers source, long setId, Hash changeBlock)
      throws InterruptedException {
    List<Justifications.Item> ends = items(source.ask(id -> new GetJustifications(id, setId - 1)));
    if (!ends.isEmpty()) {
      // The others end later sets, so a mistyped id would be taken for theirs.
      return List.of(ends.getFirst().header());
    }
    SyncPeers.Reply reply =
        source.ask(id -> new GetBlocks(id, new GetBlocks.DownFrom(changeBlock), 1, false));
    return ((Blocks) reply.answer()).items().stream().map(Blocks.Item::header).toList();
  }

  /**
   * An earlier attempt may have trusted something else. So a block that it saved counts only if it
   * is final by what is trusted now, and is otherwise null.
   */
  @Nullable FinalHeader proveAgain(FinalHeader saved) {
    Header header = saved.header();
    Checkpoint before = trusted;
    for (FinalHeader block : proven) {
      if (block.header().number() == header.number()) {
        return block.header().equals(header) ? block : null;
      }
      if (block.header().number() < header.number() && !block.header().equals(trusted.header())) {
        before = before.movedTo(block.header());
      }
    }
    // A change block below the last proven block would be among the proven.
    boolean fits =
        header.number() > trusted.header().number()
            && (header.announcement() == null || header.number() > last.header().number());
    return fits
            && saved.justification() instanceof Justification justification
            && new Justifications.Item(header, justification).follows(before, genesisHash)
        ? new FinalHeader(header, justification, before.movedTo(header).setId())
        : null;
  }

  /** Strangers may have had every turn, so the named peers have the last word. */
  void extend() throws InterruptedException {
    extend(source, ANSWERS_WITH_NO_NEWS);
    for (SyncPeers.Peer peer : source.named()) {
      extend(peer.source(), 1);
    }
  }

  private void extend(SyncPeers from, int answersWithNoNews) throws InterruptedException {
    for (int quiet = 0; quiet < answersWithNoNews; ) {
      long setId = last.setId();
      SyncPeers.Reply reply = from.ask(id -> new GetJustifications(id, setId));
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
    if (!item.follows(last, genesisHash)) {
      return false;
    }
    if (!proven.isEmpty() && proven.getLast().header().announcement() == null) {
      proven.removeLast();
    }
    last = last.movedTo(item.header());
    proven.add(new FinalHeader(item.header(), item.justification(), last.setId()));
    return true;
  }

  private static List<Justifications.Item> items(SyncPeers.Reply reply) {
    return ((Justifications) reply.answer()).items();
  }
}
