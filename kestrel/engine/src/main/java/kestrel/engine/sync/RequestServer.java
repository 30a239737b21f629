package kestrel.engine.sync;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.PeerQuery;
import kestrel.engine.consensus.SyncView;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;

/** N10: takes peers' requests, and lets a few of each peer's be worked on at a time. */
public final class RequestServer {
  /** An answer is held in memory until it is read, so this bounds what a slow reader costs. */
  private static final int MAX_RUNNING_PER_PEER = 2;

  private static final class Client {
    final Peer peer;
    final Queue<Request> waiting = new ArrayDeque<>();
    int running;

    Client(Peer peer) {
      this.peer = peer;
    }
  }

  private final PeerContext context;
  private final Timer timer;
  private final Map<PeerId, Client> clients = new LinkedHashMap<>();

  public RequestServer(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  public void receive(Peer peer, Request request) {
    Client client = clients.computeIfAbsent(peer.id, _ -> new Client(peer));
    if (client.waiting.size() + client.running >= Request.MAX_OUTSTANDING) {
      context.send(peer, request.emptyAnswer());
      return;
    }
    client.waiting.add(request);
    startNext(client);
  }

  public void served(PeerId peer, int bytes) {
    Client client = clients.get(peer);
    if (client != null) {
      client.running--;
      client.peer.account.charge(Budget.ANSWERS, bytes);
      startNext(client);
    }
  }

  public void forget(Peer peer) {
    clients.remove(peer.id);
  }

  public void advance() {
    if (timer.fires()) {
      clients.values().forEach(this::startNext);
    }
  }

  private void startNext(Client client) {
    while (client.running < MAX_RUNNING_PER_PEER && !client.waiting.isEmpty()) {
      long debtMillis = client.peer.account.debtMillis(Budget.ANSWERS);
      if (debtMillis > 0) {
        timer.after(debtMillis);
        return;
      }
      client.running++;
      Request request = client.waiting.remove();
      client.peer.account.charge(Budget.ANSWERS, Prices.ofAnswering(request));
      List<Header> unfinalized = request instanceof GetBlocks get ? unfinalized(get) : List.of();
      context.emit(
          new Effect.Serve(
              client.peer.id, new PeerQuery(request, context.chain.checkpoint(), unfinalized)));
    }
  }

  private List<Header> unfinalized(GetBlocks get) {
    SyncView chain = context.chain;
    List<Header> headers = new ArrayList<>();
    switch (get.start()) {
      case GetBlocks.DownFrom(Hash hash) -> {
        Header header = chain.findHeader(hash);
        while (header != null && headers.size() < get.count()) {
          headers.add(header);
          header = chain.findHeader(header.parentHash());
        }
      }
      case GetBlocks.UpFrom(long first) -> {
        long last = Math.min(first + get.count() - 1, chain.head().number());
        for (long number = Math.max(first, context.finalizedNumber() + 1);
            number <= last;
            number++) {
          headers.add(requireNonNull(chain.headChainAt(number)));
        }
      }
    }
    return headers;
  }
}
