package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Words;

/** N8.1: passes each word on once, along the paths of its author's votes. */
public final class WordGossip {
  private final PeerContext context;
  private final VerificationQueue<Word> unchecked;
  private final Timer timer;
  private final List<Word> unsent = new ArrayList<>();

  /** The last that each peer has sent. */
  private final Map<PeerId, Set<Word>> known = new HashMap<>();

  public WordGossip(PeerContext context) {
    Hash genesisHash = context.consensus.genesis().hash();
    this.context = context;
    this.unchecked =
        new VerificationQueue<>(
            context, (peer, words) -> new SignatureCheck.OfWords(peer, words, genesisHash));
    this.timer = context.newTimer();
  }

  public void receive(Peer peer, Words message) {
    known.computeIfAbsent(peer.id, _ -> BoundedMap.newSet(Words.MAX_WORDS)).addAll(message.words());
    List<Word> news = message.words().stream().filter(context.consensus::wouldHold).toList();
    context.charge(peer, unchecked.offer(peer.id, news) * Prices.SIGNATURE);
  }

  /** Returns the good words. */
  public List<Word> checked(SignatureCheck.OfWords check, int good) {
    return unchecked.checked(check.peer(), check.words(), good);
  }

  public void held(Word word) {
    unsent.add(word);
    timer.paced(context.params.gossipMillis() / 50);
  }

  public void forget(Peer peer) {
    known.remove(peer.id);
  }

  public void advance() {
    if (!timer.fires() || unsent.isEmpty()) {
      return;
    }
    List<Predicate<Peer>> audiences = unsent.stream().map(this::audienceOf).toList();
    for (Peer peer : Followers.of(context)) {
      if (peer.understands(Feature.WORDS)) {
        Set<Word> has = known.getOrDefault(peer.id, Set.of());
        List<Word> due = new ArrayList<>();
        for (int i = 0; i < unsent.size(); i++) {
          if (audiences.get(i).test(peer) && !has.contains(unsent.get(i))) {
            due.add(unsent.get(i));
          }
        }
        Batches.of(due, Words.MAX_WORDS).forEach(batch -> context.send(peer, new Words(batch)));
      }
    }
    unsent.clear();
  }

  private Predicate<Peer> audienceOf(Word word) {
    Key author = word.author();
    int member = context.currentSet().indexOf(author);
    if (member < 0
        || context.consensus.isOwn(author)
        || context.peers().stream().anyMatch(peer -> peer.route.asks() && peer.hasProved(author))) {
      return _ -> true;
    }
    List<Key> authors = context.consensus.authorsOf(word.slot());
    boolean isRising =
        context.treePeers().stream()
            .noneMatch(peer ->
                peer.tree.isFellowRoot && known.getOrDefault(peer.id, Set.of()).contains(word));
    return peer ->
        peer.wants.members().names(member)
            || (isRising && peer.tree.isUpward())
            || authors.stream().anyMatch(peer::hasProved);
  }
}
