package kestrel.engine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.News;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.copies.CopyProtocol;
import kestrel.engine.gossip.AdmissionQueue;
import kestrel.engine.gossip.ChallengeFolding;
import kestrel.engine.gossip.ClaimGossip;
import kestrel.engine.gossip.GatheredRound;
import kestrel.engine.gossip.HeartbeatGossip;
import kestrel.engine.gossip.IdleKeys;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.gossip.RollGossip;
import kestrel.engine.gossip.Supply;
import kestrel.engine.gossip.TransactionFetch;
import kestrel.engine.gossip.TransactionGossip;
import kestrel.engine.gossip.TransactionStream;
import kestrel.engine.gossip.VoteFetch;
import kestrel.engine.gossip.VoteGossip;
import kestrel.engine.gossip.VoteSources;
import kestrel.engine.gossip.WantsBeacon;
import kestrel.engine.gossip.WordGossip;
import kestrel.engine.peers.Misbehaviour;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Pings;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Routes;
import kestrel.engine.peers.StatusBeacon;
import kestrel.engine.sync.RequestServer;
import kestrel.engine.sync.Sync;
import kestrel.engine.trees.Trees;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Claims;
import kestrel.protocol.wire.CopyMessage;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Ping;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Roll;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantEntries;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;
import kestrel.protocol.wire.Words;

/** The wire protocol as one state machine: it hands each event to the part that it concerns. */
public final class MessageRouter {
  private final PeerContext context;
  private final Consensus consensus;
  private final RecentTransactions recent = new RecentTransactions();
  final PeerConnections roster;
  private final StatusBeacon beacon;
  private final Pings pings;
  private final Routes routes;
  private final VoteSources voteSources;
  private final GatheredRound gathered;
  private final VoteGossip votes;
  private final VoteFetch voteFetch;
  private final HeartbeatGossip heartbeats;
  private final RollGossip rolls;
  private final WordGossip words;
  private final ChallengeFolding folding;
  private final ClaimGossip claims;
  private final IdleKeys idleKeys;
  private final TransactionGossip transactionGossip;
  private final TransactionStream transactionStream;
  private final TransactionFetch transactionFetch;
  private final AdmissionQueue admission;
  final CopyProtocol copies;
  private final WantsBeacon wants;
  private final Trees trees;
  private final Sync sync;
  private final RequestServer server;

  public MessageRouter(Consensus consensus, NetworkSettings settings, RandomGenerator random) {
    this.context = new PeerContext(consensus, settings, random);
    this.consensus = consensus;
    this.beacon = new StatusBeacon(context);
    this.pings = new Pings(context);
    this.routes = new Routes(context);
    Supply supply = new Supply();
    this.voteSources = new VoteSources(context);
    this.gathered = new GatheredRound(context);
    this.votes = new VoteGossip(context, gathered);
    this.voteFetch = new VoteFetch(context, voteSources, gathered, supply);
    this.heartbeats = new HeartbeatGossip(context);
    this.rolls = new RollGossip(context);
    this.words = new WordGossip(context);
    this.folding = new ChallengeFolding(context);
    this.claims = new ClaimGossip(context);
    this.idleKeys = new IdleKeys(context);
    this.transactionGossip = new TransactionGossip(context, recent, routes);
    this.transactionStream = new TransactionStream(context, transactionGossip);
    this.admission = new AdmissionQueue(context, recent);
    this.transactionFetch =
        new TransactionFetch(context, recent, admission, transactionStream, supply);
    this.sync = new Sync(context, recent);
    this.wants = new WantsBeacon(context, voteSources, sync.entrySources, transactionFetch);
    this.server = new RequestServer(context);
    this.roster = new PeerConnections(context, this::welcome, this::forget);
    this.trees = new Trees(context, roster, votes, supply);
    this.copies = new CopyProtocol(context, roster, beacon);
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
    claims.advance();
    consensus.takeNews().forEach(this::spread);
    routes.advance();
    beacon.advance();
    pings.advance();
    context.load.advance();
    if (trees.advance()) {
      wants.tellNow();
      votes.sendSoon();
    }
    admission.advance(transactionGossip.nextOfferMillis());
    votes.advance();
    voteFetch.advance();
    heartbeats.advance();
    words.advance();
    if (transactionFetch.advance()) {
      wants.stockTaken();
    }
    wants.advance();
    copies.advance();
    transactionStream.advance();
    transactionGossip.advance();
    server.advance();
    context.pauseDebtors();
    return context.takeEffects();
  }

  List<Effect> effectsSoFar() {
    return context.takeEffects();
  }

  public long wakeMillis() {
    return context.wakeMillis();
  }

  public List<PeerSummary> peers() {
    return context.peers().stream().map(peer -> peer.summary(context.currentSet())).toList();
  }

  public int throttle() {
    return context.load.transactionsPerSlot();
  }

  public Peers addresses() {
    return roster.book.best();
  }

  public void restore(Peers addresses) {
    if (context.settings.discovery()) {
      roster.book.restore(addresses);
    }
  }

  public void ticked(long lateMillis) {
    context.load.ticked(lateMillis);
  }

  public void connected(Event.Connected connection) {
    roster.connected(connection, beacon.current());
  }

  public void disconnected(Event.Disconnected end) {
    withPeer(end.peer(), peer -> roster.disconnected(peer, end));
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
          case SignatureCheck.OfProofs check -> checkedProofs(check, result.good());
          case SignatureCheck.OfVotes check -> {
            List<Vote> good = voteFetch.checked(check, result.good());
            consensus.votes(good);
            votes.checked(good);
            yield result.good() == check.votes().size();
          }
          case SignatureCheck.OfHeartbeats check -> {
            consensus.heartbeats(heartbeats.checked(check, result.good()));
            yield result.good() == check.heartbeats().size();
          }
          case SignatureCheck.OfWords check -> {
            consensus.words(words.checked(check, result.good()));
            yield result.good() == check.words().size();
          }
          case SignatureCheck.OfRoll check -> {
            if (result.good() == 1) {
              consensus.roll(check.roll());
            }
            yield result.good() == 1;
          }
          case SignatureCheck.OfJustification check -> {
            sync.justifications.checked(check.peer(), result.justification());
            sync.lookAgain();
            // Other signers may be a rival chain's set, and the peer must stay to prove it (D4).
            yield result.justification() != null
                || !ValidJustification.hasQuorum(check.justification(), check.set());
          }
        };
    if (!allGood) {
      withPeer(result.check().peer(), peer -> roster.punish(peer, "it sent a forgery"));
    }
    context.settle();
  }

  public void doubted(Event.Doubted doubt) {
    withPeer(doubt.peer(), peer -> sync.askForRivalFinality(peer, doubt.setId()));
  }

  public void inquire(Event.Inquiry inquiry) {
    sync.inquire(inquiry);
  }

  /** This node has sealed the block, which consensus is about to hear. */
  public void authored(Block block) {
    sync.intake.store(block);
  }

  public void prove(List<Hello.Proof> proofs) {
    roster.prove(proofs);
  }

  public void executed(Header header, Event.Executed verdict) {
    sync.intake.executed(header, verdict.valid());
    context.load.executed(header.hash(), verdict.fuel());
  }

  public void importedWithoutVerdict(Hash block) {
    context.load.importedWithoutVerdict(block);
  }

  public void admitted(int count) {
    admission.admitted(count);
  }

  public void congested(Event.Congested event) {
    withPeer(event.peer(), peer -> peer.isCongested = event.isCongested());
    votes.sendSoon();
    heartbeats.sendSoon();
  }

  boolean isResting() {
    return !context.followsVotes();
  }

  /** A client has a use for the pool, so the node relays (N13.1). */
  public void clientCame() {
    routes.clientCame();
  }

  public void ofCopies(Event.OfCopies news) {
    if (news instanceof Event.CopiesSaved saved) {
      routes.keptFor(saved.peer());
    }
    copies.handle(news);
  }

  public void pooled(List<RankedTransaction> transactions, boolean local) {
    if (local) {
      clientCame();
    }
    for (RankedTransaction transaction : transactions) {
      RecentTransactions.Entry entry = recent.pool(transaction, context.now());
      transactionFetch.pooled(entry);
      transactionGossip.pooled(entry, local);
      transactionStream.pooled(entry, local);
    }
  }

  public void unpooled(List<Transaction> transactions) {
    for (Transaction transaction : transactions) {
      transactionFetch.unpooled(recent.unpool(transaction, context.now()));
    }
  }

  private void receive(Peer peer, Message message, int bytes) {
    peer.silentBeats = 0;
    peer.heardMillis = context.now();
    context.charge(peer, Prices.ofReading(message, bytes));
    if ((peer.hello == null) != (message instanceof Hello)
        || (peer.hello != null && !peer.hasStatus() && !(message instanceof Status))) {
      throw new Misbehaviour("it did not begin with one Hello and then Status");
    }
    if (message instanceof Answer answer && sync.receive(peer, answer)) {
      settle();
      return;
    }

    switch (message) {
      case Hello hello -> roster.receive(peer, hello);
      case Status status -> receive(peer, status);
      case Announce announce -> sync.receive(peer, announce);
      case Wants theirs -> receive(peer, theirs);
      case Ping ping -> pings.receive(peer, ping);
      case Route route -> receive(peer, route);
      case Tree tree -> receive(peer, tree);
      case WantEntries want -> sync.announcer.receive(peer, want);
      case Votes batch -> {
        if (voteFetch.receive(peer, batch)) {
          votes.noteHas(peer, batch);
          idleKeys.noteShown(peer, batch);
          trees.heard(peer, batch);
        }
      }
      case WantVotes want -> votes.receive(peer, want);
      case Heartbeats batch -> heartbeats.receive(peer, batch);
      case Words batch -> words.receive(peer, batch);
      case Roll roll -> rolls.receive(peer, roll);
      case AskEcho ask -> folding.receive(peer, ask);
      case Claims asked -> claims.receive(peer, asked);
      case Folded folded -> folding.receive(peer, folded);
      case HaveTransactions offer -> transactionFetch.receive(peer, offer);
      case WantTransactions want -> transactionGossip.receive(peer, want);
      case Transactions batch -> transactionFetch.receive(peer, batch);
      case CopyMessage about -> copies.receive(peer, about);
      case GetPeers _ -> roster.sendAddresses(peer);
      case Peers addresses -> roster.receive(peer, addresses);
      case Request request -> server.receive(peer, request);
      case Answer _ -> {}
    }
  }

  private void receive(Peer peer, Wants theirs) {
    Wants before = peer.wants;
    boolean wasShortOfTime = peer.isShortOfTime();
    peer.wants = theirs;
    if (peer.isShortOfTime() != wasShortOfTime) {
      wants.reconsider();
    }
    if (!theirs.members().equals(before.members())) {
      votes.sendSoon();
    }
    transactionGossip.wantsChanged(peer, before);
  }

  private void receive(Peer peer, Tree tree) {
    if (peer.tree.theirs.isQuiet() && !tree.isQuiet()) {
      context.send(peer, beacon.current());
      votes.sendSoon();
    }
    trees.receive(peer, tree);
  }

  private void receive(Peer peer, Route route) {
    peer.route = route;
    routes.reconsider();
    wants.reconsider();
    votes.routesChanged();
    trees.routesChanged();
  }

  private void receive(Peer peer, Status status) {
    boolean isFirst = !peer.hasStatus();
    Position before = peer.status().position();
    peer.setStatus(status);
    // A node that is short of time reads every Status late.
    if (status.wallMillis() > 0 && !context.load.isShedding()) {
      peer.clock.hear(status.wallMillis(), context.now());
    }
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
      wants.reconsider();
    } else if (before.round() > 0 && !status.followsVotes()) {
      wants.reconsider();
    }
    if (!before.equals(status.position())) {
      votes.sendSoon();
      voteFetch.dropFarRounds();
    }
    sync.heard(status);
  }

  private boolean checkedProofs(SignatureCheck.OfProofs check, int good) {
    if (good == check.proofs().size()) {
      withPeer(check.peer(), peer -> roster.greeted(peer, check.proofs()));
    }
    return good == check.proofs().size();
  }

  private void spread(News news) {
    switch (news) {
      case News.VoteHeld(Vote vote, boolean own) -> {
        votes.held(vote, own);
        if (consensus.statusOf(vote.ballot().target().hash()).compareTo(BlockStatus.WHOLE) < 0) {
          sync.lookAgain();
        }
      }
      case News.HeartbeatHeld(Heartbeat heartbeat) -> {
        gathered.held(heartbeat);
        heartbeats.sendSoon();
      }
      case News.WordHeld(Word word) -> words.held(word);
      case News.RollHeld(Roll roll) -> rolls.held(roll);
      case News.BlockWhole(Header header) -> sync.announcer.announce(header);
      case News.Finalized(Checkpoint checkpoint, _) -> {
        context.load.finalized(checkpoint.header());
        if (checkpoint.header().announcement() != null) {
          heartbeats.setChanged();
          roster.setChanged();
          wants.reconsider();
        }
      }
    }
  }

  private void welcome(Peer peer) {
    routes.reconsider();
    wants.reconsider();
    votes.sendSoon();
    heartbeats.sendSoon();
    pings.ping(peer);
    trees.welcome(peer);
    folding.welcome(peer);
    transactionGossip.welcome(peer);
    copies.welcome();
    sync.lookAgain();
  }

  private void forget(Peer peer) {
    routes.forget(peer);
    trees.forget(peer);
    votes.forget(peer);
    heartbeats.forget(peer);
    words.forget(peer);
    voteFetch.forget(peer);
    voteSources.forget(peer);
    wants.reconsider();
    transactionGossip.forget(peer);
    transactionStream.forget(peer);
    folding.forget(peer);
    claims.forget(peer);
    idleKeys.forget(peer);
    transactionFetch.forget(peer);
    copies.forget(peer);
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
