package kestrel.consensus.net;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.codec.Position;
import kestrel.codec.Transaction;
import kestrel.codec.Vote;
import kestrel.codec.wire.Address;
import kestrel.codec.wire.Announce;
import kestrel.codec.wire.Answer;
import kestrel.codec.wire.AskEcho;
import kestrel.codec.wire.Folded;
import kestrel.codec.wire.GetJustifications;
import kestrel.codec.wire.GetPeers;
import kestrel.codec.wire.HaveTransactions;
import kestrel.codec.wire.Heartbeats;
import kestrel.codec.wire.Hello;
import kestrel.codec.wire.Justifications;
import kestrel.codec.wire.Message;
import kestrel.codec.wire.Peers;
import kestrel.codec.wire.Request;
import kestrel.codec.wire.Status;
import kestrel.codec.wire.Transactions;
import kestrel.codec.wire.Votes;
import kestrel.codec.wire.WantTransactions;
import kestrel.consensus.BlockStatus;
import kestrel.consensus.Checkpoint;
import kestrel.consensus.Consensus;
import kestrel.consensus.Effect;
import kestrel.consensus.Event;
import kestrel.consensus.News;
import kestrel.consensus.PeerId;

/** The wire protocol as one state machine: it hands each event to the part that it concerns. */
public final class Protocol {
  private final Context context;
  private final Consensus consensus;
  private final RecentTransactions recent = new RecentTransactions();
  private final Roster roster;
  private final StatusBeacon beacon;
  private final VoteGossip votes;
  private final HeartbeatGossip heartbeats;
  private final Folding folding;
  private final TransactionGossip transactionGossip;
  private final TransactionFetch transactionFetch;
  private final Sync sync;
  private final Server server;

  public Protocol(Consensus consensus, NetworkSettings settings, RandomGenerator random) {
    this.context = new Context(consensus, settings, random);
    this.consensus = consensus;
    this.beacon = new StatusBeacon(context);
    this.votes = new VoteGossip(context);
    this.heartbeats = new HeartbeatGossip(context);
    this.folding = new Folding(context);
    this.transactionGossip = new TransactionGossip(context, recent);
    this.transactionFetch = new TransactionFetch(context, recent);
    this.sync = new Sync(context, recent);
    this.server = new Server(context);
    this.roster = new Roster(context, this::welcome, this::forget);
  }

  /** Opens the handling of an event. */
  public void begin(long nowMillis) {
    context.setTime(nowMillis);
  }

  /** Lets consensus act on what it has been given, and looks at what it then lacks. */
  public void settle() {
    context.settle();
    sync.lookAgain();
  }

  /** Does all that is due, in the order that peers must hear it, and returns the effects. */
  public List<Effect> finish() {
    roster.advance();
    sync.advance();
    folding.advance();
    consensus.takeNews().forEach(this::spread);
    beacon.advance();
    votes.advance();
    heartbeats.advance();
    transactionFetch.advance();
    transactionGossip.advance();
    server.advance();
    context.pauseDebtors();
    return context.takeEffects();
  }

  public long wakeMillis() {
    return context.wakeMillis();
  }

  public List<PeerSummary> peers() {
    return context.peers().stream().map(peer -> peer.summary(context.currentSet())).toList();
  }

  public Peers addresses() {
    return roster.book.best();
  }

  public void restore(Peers addresses) {
    if (context.settings.discovery()) {
      roster.book.restore(addresses);
    }
  }

  public void connected(Event.Connected connection) {
    roster.connected(connection, beacon.current());
  }

  public void dialFailed(Address address) {
    roster.dialFailed(address);
  }

  public void disconnected(Event.Disconnected end) {
    withPeer(end.peer(), end.garbled() ? roster::removeOffender : roster::remove);
  }

  public void received(Event.Received received) {
    withPeer(
        received.peer(),
        peer -> {
          try {
            receive(peer, received.message(), received.bytes());
          } catch (Misbehaviour misbehaviour) {
            roster.punish(peer, requireNonNull(misbehaviour.getMessage()));
          }
        });
  }

  public void served(Event.Served served) {
    server.served(served.peer(), served.bytes());
  }

  public void checked(Event.Checked result) {
    boolean allGood =
        switch (result.check()) {
          case Check.OfProofs check -> checkedProofs(check, result.good());
          case Check.OfVotes check -> {
            consensus.votes(votes.checked(check, result.good()));
            yield result.good() == check.votes().size();
          }
          case Check.OfHeartbeats check -> {
            consensus.heartbeats(heartbeats.checked(check, result.good()));
            yield result.good() == check.heartbeats().size();
          }
          case Check.OfJustification _ -> {
            sync.justifications.checked(result.justification());
            sync.lookAgain();
            yield result.justification() != null;
          }
        };
    if (!allGood) {
      withPeer(result.check().peer(), peer -> roster.punish(peer, "it sent a forgery"));
    }
    context.settle();
  }

  /** Only the driver, which has the chain below F, can judge the answer. */
  public void doubted(Event.Doubted doubt) {
    withPeer(
        doubt.peer(),
        peer -> {
          if (peer.isActive() && sync.requests.canAsk(peer)) {
            sync.requests.ask(
                peer,
                id -> new GetJustifications(id, doubt.setId()),
                Justifications.class,
                _ -> {});
          }
        });
  }

  /** This node has sealed the block, which consensus is about to hear. */
  public void authored(Block block) {
    sync.intake.store(block);
  }

  public void rejected(Header header) {
    sync.intake.rejected(header);
  }

  public void pooled(List<Transaction> transactions, boolean local) {
    for (Transaction transaction : transactions) {
      RecentTransactions.Entry entry = recent.pool(transaction, context.now());
      transactionFetch.pooled(entry);
      transactionGossip.pooled(entry, local);
    }
  }

  public void unpooled(List<Transaction> transactions) {
    transactions.forEach(transaction -> recent.unpool(transaction, context.now()));
  }

  private void receive(Peer peer, Message message, int bytes) {
    peer.heardMillis = Math.max(peer.heardMillis, context.now());
    context.charge(peer, Prices.ofReading(message, bytes));
    if ((peer.hello == null) != (message instanceof Hello)
        || (peer.hello != null && !peer.hasStatus() && !(message instanceof Status))) {
      throw new Misbehaviour("it did not begin with one Hello and then Status");
    }
    if (message instanceof Answer answer && sync.requests.receive(peer, answer)) {
      settle();
      return;
    }

    switch (message) {
      case Hello hello -> roster.receive(peer, hello);
      case Status status -> receive(peer, status);
      case Announce announce -> {
        sync.relay.receive(peer, announce);
        sync.lookAgain();
      }
      case Votes batch -> votes.receive(peer, batch);
      case Heartbeats batch -> heartbeats.receive(peer, batch);
      case AskEcho ask -> folding.receive(peer, ask);
      case Folded folded -> folding.receive(peer, folded);
      case HaveTransactions offer -> transactionFetch.receive(peer, offer);
      case WantTransactions want -> transactionGossip.receive(peer, want);
      case Transactions batch -> transactionFetch.receive(peer, batch);
      case GetPeers _ -> roster.sendAddresses(peer);
      case Peers addresses -> roster.receive(peer, addresses);
      case Request request -> server.receive(peer, request);
      case Answer _ -> {}
    }
  }

  private void receive(Peer peer, Status status) {
    boolean isFirst = !peer.hasStatus();
    Position before = peer.status().position();
    peer.setStatus(status);
    peer.wallOffsetMillis = status.wallMillis() > 0 ? status.wallMillis() - context.now() : null;
    if (before.isAfter(status.position())) {
      context.charge(peer, Prices.GOING_BACK);
    }
    if (isFirst) {
      roster.heardFirstStatus(peer);
    } else if (status.followsVotes()
        && (before.setId() != status.position().setId() || before.round() == 0)) {
      votes.forget(peer);
      heartbeats.forget(peer);
      heartbeats.sendSoon();
    }
    if (!before.equals(status.position())) {
      votes.peerMoved();
    }
    sync.lookAgain();
  }

  private boolean checkedProofs(Check.OfProofs check, int good) {
    if (good == check.proofs().size()) {
      withPeer(check.peer(), peer -> roster.greeted(peer, check.proofs()));
    }
    return good == check.proofs().size();
  }

  private void spread(News news) {
    switch (news) {
      case News.VoteHeld(Vote vote, boolean own) -> {
        votes.held(own);
        if (consensus.statusOf(vote.ballot().target().hash()).compareTo(BlockStatus.WHOLE) < 0) {
          sync.lookAgain();
        }
      }
      case News.HeartbeatHeld _ -> heartbeats.sendSoon();
      case News.BlockWhole(Header header) -> sync.relay.announce(header);
      case News.Finalized(Checkpoint checkpoint, _) -> {
        if (checkpoint.header().announcement() != null) {
          heartbeats.setChanged();
          roster.setChanged();
        }
      }
    }
  }

  private void welcome(Peer peer) {
    votes.peerMoved();
    heartbeats.sendSoon();
    folding.welcome(peer);
    transactionGossip.offerPool(peer);
    sync.lookAgain();
  }

  private void forget(Peer peer) {
    votes.forget(peer);
    heartbeats.forget(peer);
    folding.forget(peer);
    transactionFetch.forget(peer);
    sync.forget(peer);
    server.forget(peer);
    if (peer.hasStatus()) {
      recent.vacate(peer.seat);
    }
  }

  private void withPeer(PeerId id, Consumer<Peer> action) {
    Peer peer = context.connections.get(id);
    if (peer != null) {
      action.accept(peer);
    }
  }
}
