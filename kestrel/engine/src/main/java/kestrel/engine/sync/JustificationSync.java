package kestrel.engine.sync;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.PendingRequests;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * N10: gets the justifications that peers have and this node lacks. Each is held unchecked until
 * its set is current, then checked, then held until its target is live (F8).
 */
public final class JustificationSync {
  /** Of unchecked justifications: those of about 150 sets of 600. */
  private static final long MAX_OFFERED_BYTES = 8 << 20;

  private static final int MAX_PROVED = 64;

  /** A peer may keep one for every block, and each costs t signature checks and a sync. */
  private static final int STRIDE = 32;

  private record Offer(long setId, Justification justification, PeerId peer, int bytes) {
    long number() {
      return justification.target().number();
    }
  }

  private final PeerContext context;
  private final Consensus consensus;
  private final PendingRequests requests;
  private final Timer timer;
  private final TreeSet<Offer> offers =
      new TreeSet<>(Comparator.comparingLong(Offer::setId).thenComparingLong(Offer::number));
  private final TreeMap<Long, ValidJustification> proved = new TreeMap<>();

  /** When each peer that is ahead may be asked. */
  private final Map<PeerId, Long> askMillis = new HashMap<>();

  private long offeredBytes;
  private long provedNumber;
  private long endedSetId = -1;
  private boolean isChecking;
  private int unanswered;
  private long waitUntilMillis = Long.MIN_VALUE;

  JustificationSync(PeerContext context, PendingRequests requests, Timer timer) {
    this.context = context;
    this.consensus = context.consensus;
    this.requests = requests;
    this.timer = timer;
  }

  /** Takes the justifications that came with a run of blocks, lowest first. */
  void cameWithBlocks(Peer peer, List<Blocks.Item> items) {
    long setId = -1;
    long takenNumber = Long.MIN_VALUE;
    for (Blocks.Item item : items) {
      Header header = item.header();
      if (header.number() <= context.finalizedNumber()) {
        continue;
      }
      if (!consensus.statusOf(header.hash()).isPlaced()) {
        return;
      }
      boolean isDue = header.announcement() != null || header.number() >= takenNumber + STRIDE;
      if (item.justification() != null && isDue) {
        takenNumber = header.number();
        setId = setId < 0 ? votersOf(header) : setId;
        offer(peer, setId, item.justification());
      }
      if (setId >= 0 && header.announcement() != null) {
        setId++;
      }
    }
  }

  public void checked(@Nullable ValidJustification valid) {
    isChecking = false;
    if (valid != null) {
      long number = valid.justification().target().number();
      if (proved.size() == MAX_PROVED) {
        proved.pollLastEntry();
      }
      proved.put(number, valid);
      provedNumber = Math.max(provedNumber, number);

      askMillis.clear();
    }
  }

  /** The highest block that a checked justification names. */
  long provedNumber() {
    return provedNumber;
  }

  void forget(Peer peer) {
    askMillis.remove(peer.id);
  }

  void advance() {
    applyProved();
    checkNextOffer();
    if (!isChecking && endedSetId != currentSetId()) {
      askIfBehind();
    }
  }

  /** N4: the id of the set announced last strictly below this live block. */
  private long votersOf(Header header) {
    long setId = currentSetId();
    Header block = header;
    while (block.number() > context.finalizedNumber() + 1) {
      block = requireNonNull(consensus.findHeader(block.parentHash()));
      setId += block.announcement() == null ? 0 : 1;
    }
    return setId;
  }

  private void offer(Peer peer, long setId, Justification justification) {
    Offer offer = new Offer(setId, justification, peer.id, justification.encode().length);
    if (offers.add(offer)) {
      offeredBytes += offer.bytes;
    }
    while (offeredBytes > MAX_OFFERED_BYTES && offers.size() > 1) {
      offeredBytes -= offers.removeLast().bytes;
    }
  }

  private void checkNextOffer() {
    while (!isChecking && !offers.isEmpty() && offers.first().setId <= currentSetId()) {
      Offer offer = offers.removeFirst();
      offeredBytes -= offer.bytes;
      if (offer.setId == currentSetId()
          && offer.number() > context.finalizedNumber()
          && offer.number() != provedNumber
          && !proved.containsKey(offer.number())) {
        isChecking = true;
        ValidatorSet set = context.currentSet();
        context.emit(
            new Effect.Verify(
                new SignatureCheck.OfJustification(
                    offer.peer, offer.justification, offer.setId, set)));
      }
    }
  }

  private void applyProved() {
    proved.headMap(context.finalizedNumber(), true).clear();
    for (Iterator<ValidJustification> each = proved.values().iterator(); each.hasNext(); ) {
      ValidJustification valid = each.next();
      Hash target = valid.justification().target().hash();
      if (consensus.statusOf(target).isPlaced()) {
        consensus.justification(valid);
        each.remove();
        if (requireNonNull(consensus.findHeader(target)).announcement() != null) {
          endedSetId = valid.setId();
        }
      } else {
        consensus.want(valid.justification().target());
      }
    }
  }

  private void askIfBehind() {
    List<Peer> due = new ArrayList<>();
    for (Peer peer : context.peers()) {
      if (peer.status().finalized().number() <= Math.max(context.finalizedNumber(), provedNumber)) {
        askMillis.remove(peer.id);
        continue;
      }
      long millis =
          Math.max(waitUntilMillis, askMillis.computeIfAbsent(peer.id, _ -> firstAskMillis(peer)));
      if (millis > context.now()) {
        timer.at(millis);
      } else if (requests.canAsk(peer)) {
        due.add(peer);
      }
    }
    if (!due.isEmpty()) {
      List<Peer> prompt = due.stream().filter(requests::isPrompt).toList();
      ask(context.pick(prompt.isEmpty() ? due : prompt));
    }
  }

  /** A follower of votes is probably about to finalize the same block by itself. */
  private long firstAskMillis(Peer peer) {
    boolean expectsVotes =
        context.followsVotes() && peer.status().position().setId() == currentSetId();
    return context.now()
        + (expectsVotes ? context.patienceMillis(context.settings.proofs().isEmpty() ? 0 : 1) : 0);
  }

  private void ask(Peer peer) {
    long setId = currentSetId();
    long untilMillis = context.now() + context.patienceMillis(unanswered++);
    waitUntilMillis = untilMillis;
    timer.at(untilMillis);
    askMillis.put(peer.id, context.now() + context.slots(1));
    requests.ask(
        peer,
        id -> new GetJustifications(id, setId),
        Justifications.class,
        answer -> {
          unanswered = 0;
          if (waitUntilMillis == untilMillis) {
            waitUntilMillis = context.now();
          }
          for (int i = 0; i < answer.items().size(); i++) {
            offer(peer, setId + i, answer.items().get(i).justification());
          }
        });
  }

  private long currentSetId() {
    return consensus.checkpoint().setId();
  }
}
