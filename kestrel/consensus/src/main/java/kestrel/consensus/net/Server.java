package kestrel.consensus.net;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import kestrel.codec.Header;
import kestrel.codec.wire.GetBlocks;
import kestrel.codec.wire.GetWitness;
import kestrel.codec.wire.Request;
import kestrel.consensus.Consensus;
import kestrel.consensus.Effect;
import kestrel.consensus.PeerId;
import kestrel.crypto.Hash;

/** N10: takes peers' requests, and lets a few of each peer's be worked on at a time. */
final class Server {
  /** An answer is held in memory until it is read, so this bounds what a slow reader costs. */
  private static final int MAX_RUNNING_PER_PEER = 2;

  /** A witness means executing a block. */
  private static final int WITNESSES_PER_SECOND = 2;

  private static final int WITNESS_BURST = 32;

  private static final class Client {
    final Queue<Request> waiting = new ArrayDeque<>();
    final TokenBucket witnesses;
    int running;

    Client(long nowMillis) {
      witnesses = new TokenBucket(WITNESSES_PER_SECOND, WITNESS_BURST, nowMillis);
    }
  }

  private final Context context;
  private final Map<PeerId, Client> clients = new HashMap<>();

  Server(Context context) {
    this.context = context;
  }

  void receive(Peer peer, Request request) {
    Client client = clients.computeIfAbsent(peer.id, _ -> new Client(context.now()));
    if (client.waiting.size() + client.running >= Request.MAX_OUTSTANDING
        || (request instanceof GetWitness && !client.witnesses.take(1, context.now()))) {
      context.send(peer, request.emptyAnswer());
      return;
    }
    client.waiting.add(request);
    startNext(peer.id, client);
  }

  void served(PeerId peer) {
    Client client = clients.get(peer);
    if (client != null) {
      client.running--;
      startNext(peer, client);
    }
  }

  void forget(Peer peer) {
    clients.remove(peer.id);
  }

  private void startNext(PeerId peer, Client client) {
    if (client.running < MAX_RUNNING_PER_PEER && !client.waiting.isEmpty()) {
      client.running++;
      Request request = client.waiting.remove();
      List<Header> unfinalized = request instanceof GetBlocks get ? unfinalized(get) : List.of();
      context.emit(
          new Effect.Serve(peer, new Query(request, context.consensus.checkpoint(), unfinalized)));
    }
  }

  private List<Header> unfinalized(GetBlocks get) {
    Consensus consensus = context.consensus;
    List<Header> headers = new ArrayList<>();
    switch (get.start()) {
      case GetBlocks.DownFrom(Hash hash) -> {
        Header header = consensus.findHeader(hash);
        while (header != null && headers.size() < get.count()) {
          headers.add(header);
          header = consensus.findHeader(header.parentHash());
        }
      }
      case GetBlocks.UpFrom(long first) -> {
        long last = Math.min(first + get.count() - 1, consensus.head().number());
        for (long number = Math.max(first, context.finalizedNumber() + 1);
            number <= last;
            number++) {
          headers.add(requireNonNull(consensus.headChainAt(number)));
        }
      }
    }
    return headers;
  }
}
