package kestrel.engine.peers;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.api.Unreached;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.PinnedPeer;
import kestrel.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** Opens, greets and closes connections (N1, N3, N5). */
public final class PeerConnections {
  private static final long GREETING_MILLIS = 10_000;
  private static final int IDLE_TREE_LINK_UNITS = 3;
  private static final int SILENT_UNITS = 2;
  private static final long SILENT_EXTRA_MILLIS = 2000;

  /** While finality lags a silent peer may only be busy, and greeting it again is more work. */
  private static final int LENIENCE = 3;

  private static final String NEW_KEYS = "this node has new keys to show";
  private static final long FAREWELL_MILLIS = 1000;
  private static final long OLDER_CONNECTION_MILLIS = 5000;
  private static final long BAN_MILLIS = 60_000;
  private static final int MAX_PROOFS_OF_NON_MEMBERS = 32;

  /** Connections without a place: those that are still greeting, or are about to be closed. */
  private static final int MAX_VISITORS = 256;

  private record Ban(long untilMillis, String reason) {}

  public final AddressBook book;

  private final PeerContext context;

  private final PeerSlots room;
  private final Dialler dialler;
  private final OwnIdentity ownIdentity;
  private final Timer timer;
  private final Timer silenceTimer;
  private final Consumer<Peer> whenActive;
  private final Consumer<Peer> whenGone;
  private final BitSet seats = new BitSet();
  private final Map<Key, Ban> bans = new BoundedMap<>(1024);

  public PeerConnections(PeerContext context, Consumer<Peer> whenActive, Consumer<Peer> whenGone) {
    this.context = context;
    this.book = new AddressBook(context);
    this.room = new PeerSlots(context, book);
    this.dialler = new Dialler(context, book, room);
    this.ownIdentity = new OwnIdentity(context::now);
    this.timer = context.newTimer();
    this.silenceTimer = context.newTimer();
    this.whenActive = whenActive;
    this.whenGone = whenGone;
  }

  public void connected(Event.Connected connection, Status status) {
    closeOneVisitorIfTooMany();
    WorkLedger.Account account = context.ledger.open(connection.origin(), null);
    Peer peer = new Peer(connection, seats.nextClearBit(0), account, context.now());
    context.charge(peer, Prices.CONNECTION);
    seats.set(peer.seat);
    context.connections.put(peer.id, peer);
    peer.isPinned = book.pins.has(peer.identity);
    choosePayer(peer);
    if (peer.dialled != null && !book.pins.expectsAnother(peer.dialled, peer.identity)) {
      book.reached(peer.dialled, peer.identity);
    }
    if (book.isBootNode(peer.identity)) {
      // N1 may keep the connection that the boot node made, and not this node's own.
      connectionsOf(peer.identity)
          .forEach(each -> {
            each.isBootNode = true;
            tellIfVetted(each);
          });
    }
    if (peer.identity.equals(context.settings.identity())) {
      ownIdentity.met(peer.wasDialled());
      close(peer, "it is this node, or a copy of it");
    } else if (book.pins.refusalOf(peer.identity, peer.dialled) instanceof String refusal) {
      close(peer, refusal);
    } else if (bans.get(peer.identity) instanceof Ban ban && ban.untilMillis > context.now()) {
      close(peer, ban.reason);
    } else if (outlivesDuplicates(peer)) {
      peer.shownProofs = proofsToShow();
      context.send(peer, hello(connection.local(), peer.shownProofs));
      context.send(peer, status);
      timer.after(GREETING_MILLIS);
    }
  }

  /** Keeps whoever is at this address connected, room or not, until {@link #stopWanting}. */
  public void want(Address address, @Nullable Key expected, boolean mayBePrivate) {
    book.want(address, mayBePrivate);
    book.attribute(book.entryOf(address), expected);
    dialler.reconsider();
  }

  /** Dials once more though the address has led to a peer, since it may lead to others too. */
  public void dialAgain(Address address) {
    dialler.dialAgain(address);
  }

  /** N17: the peer has said that a root is at this address. */
  public void dialRoot(String text, Peer namer) {
    if (Address.parse(text) instanceof Address address
        && address.isDiallable()
        && (book.knows(text) || namer.account.afford(Budget.ADDRESSES, 1))) {
      book.hear(text, null, null, namer.origin.isPrivate());
      dialler.dialForTrees(address);
    }
  }

  /** N17: it may turn out to be a near hub. */
  public void dialAnyMember() {
    dialler.dialAnyMember();
  }

  /** N5 and N5.1 keep some addresses from some peers. */
  public boolean mayName(String address, Peer reader) {
    return book.mayName(address, reader.origin);
  }

  public void closeIdleTreeLinks() {
    for (Peer peer : context.peers()) {
      if (peer.standing == Peer.Standing.FOR_TREES
          && !peer.tree.isInUse()
          && context.now() - peer.connectedMillis >= context.units(IDLE_TREE_LINK_UNITS)) {
        close(peer, "the trees have no use for it");
      }
    }
  }

  public void stopWanting(Address address) {
    book.stopWanting(address);
  }

  public void pin(List<PinnedPeer> peers, boolean only) {
    book.pins.admitsOthers = !only;
    peers.forEach(this::pin);
  }

  private void pin(PinnedPeer pinned) {
    book.pins.add(pinned);
    if (pinned.address() != null) {
      book.want(pinned.address(), true);
    }
    for (Peer peer : connectionsOf(pinned.identity())) {
      peer.isPinned = true;
      peer.standing = peer.isAdmitted() ? Peer.Standing.PINNED : peer.standing;
      choosePayer(peer);
    }
  }

  public void obey(Event.OfOperator order) {
    switch (order) {
      case Event.PeerPinned(PinnedPeer pinned) -> pin(pinned);
      case Event.AddressAdded(Address address) -> {
        book.want(address, true);
        book.pins.readmit(book.entryOf(address).identity);
      }
      case Event.PeerDropped(Key identity) -> {
        book.pins.drop(identity);
        connectionsOf(identity).forEach(peer -> close(peer, Pins.DROPPED));
      }
    }
    dialler.reconsider();
  }

  private List<Peer> connectionsOf(Key identity) {
    return context.connections.values().stream()
        .filter(peer -> peer.identity.equals(identity))
        .toList();
  }

  public List<Unreached> unreached() {
    Set<Key> connected = context.peers().stream().map(Peer::identity).collect(Collectors.toSet());
    return Stream.concat(
            book.pins.callers().stream()
                .filter(identity -> !connected.contains(identity))
                .map(identity ->
                    new Unreached(identity.toString(), Unreached.Kind.PINNED, "it has not called")),
            book.unreached(connected).stream())
        .sorted(Comparator.comparing(Unreached::kind).thenComparing(Unreached::peer))
        .toList();
  }

  public boolean isIdentityShared() {
    return ownIdentity.isShared();
  }

  public void dialFailed(Event.DialFailed failure) {
    dialler.failed(failure.address(), failure.reason());
  }

  public void dialNeedless(Event.DialNeedless needless) {
    dialler.needless(needless.address());
  }

  public void disconnected(Peer peer, Event.Disconnected end) {
    if (end.garbled()) {
      removeOffender(peer, end.reason());
    } else {
      remove(
          peer,
          peer.hello == null
              ? "it hung up at once, so it may be on another chain, or take only pinned peers"
              : "the connection ended: " + end.reason());
    }
  }

  public void receive(Peer peer, Hello hello) {
    Hash genesisHash = context.consensus.genesis().hash();

    if (!hello.genesisHash().equals(genesisHash)) {
      throw new Misbehaviour("its genesis is " + hello.genesisHash());
    }
    peer.hello = hello;
    if (!peer.wasDialled() && !outlivesDuplicates(peer)) {
      return;
    }
    peer.features = Feature.listedIn(hello.client());
    List<Hello.Proof> proofs = worthChecking(peer, hello.proofs());
    context.charge(peer, proofs.size() * Prices.SIGNATURE);
    if (proofs.isEmpty()) {
      greeted(peer, List.of());
    } else {
      context.emit(
          new Effect.Verify(
              new SignatureCheck.OfProofs(peer.id, proofs, genesisHash, peer.identity)));
    }
  }

  /** The peer's Hello has been read, and these proofs in it are good. */
  public void greeted(Peer peer, List<Hello.Proof> proofs) {
    peer.provedKeys = proofs.stream().map(Hello.Proof::key).toList();
    choosePayer(peer);
    Key hint = memberKeyOf(peer);
    book.hear(requireNonNull(peer.hello).address(), peer.identity, hint, peer.origin.isPrivate());
    if (peer.dialled != null) {
      book.reached(peer.dialled, peer.identity).validator = hint;
    }
    if (peer.standing == Peer.Standing.GREETING) {
      admit(peer);
    }
  }

  public void heardFirstStatus(Peer peer) {
    activateIfReady(peer);
  }

  public void receive(Peer peer, Peers peers) {
    if (context.settings.discovery()) {
      for (Peers.Entry entry : peers.entries()) {
        if (book.knows(entry.address()) || peer.account.afford(Budget.ADDRESSES, 1)) {
          book.hear(entry.address(), null, entry.validator(), peer.origin.isPrivate());
        }
      }
      dialler.reconsider();
    }
  }

  public void sendAddresses(Peer peer) {
    context.send(peer, book.sample(peer.origin));
  }

  public void setChanged() {
    context.connections.values().forEach(this::choosePayer);
    for (Peer peer : room.formerFellows()) {
      peer.standing = room.placeFor(peer);
      if (peer.standing == Peer.Standing.LEAVING) {
        closeAfter(peer, FAREWELL_MILLIS, "its place was for a validator");
      }
    }
    dialler.reconsider();
  }

  public void punish(Peer peer, String reason) {
    context.emit(new Effect.Disconnect(peer.id, reason + ", at " + peer.origin.address(), true));
    removeOffender(peer, reason);
  }

  /** Honest nodes may share its address, so that is fined, and only the identity is shut out. */
  private void removeOffender(Peer peer, String reason) {
    bans.put(peer.identity, new Ban(context.now() + BAN_MILLIS, reason));
    peer.account.fine();
    remove(peer, reason);
  }

  private void remove(Peer peer, String reason) {
    peer.account.close();
    context.connections.remove(peer.id);
    context.peersChanged();
    seats.clear(peer.seat);
    dialler.left(peer, reason);
    whenGone.accept(peer);
  }

  /**
   * Proofs are shown only in a Hello (N3). A node that had no key loses no vote by meeting all its
   * peers again at once.
   */
  public void prove(List<Hello.Proof> proofs) {
    boolean areFirst = context.settings.proofs().isEmpty() && !proofs.isEmpty();
    context.settings = context.settings.withProofs(proofs);
    if (areFirst) {
      List.copyOf(context.connections.values()).forEach(peer -> close(peer, NEW_KEYS));
    }
  }

  /** N3: before a launch, a proved key is taken for one that will vote. */
  private List<Hello.Proof> proofsToShow() {
    if (context.consensus.clock().slot() >= 0) {
      return context.settings.proofs();
    }
    Set<Key> trusted =
        context.consensus.keyStates().stream()
            .filter(KeyState::trusted)
            .map(KeyState::key)
            .collect(toSet());
    return context.settings.proofs().stream().filter(own -> trusted.contains(own.key())).toList();
  }

  /** N3: one at a time, so that the keys which are voting lose nothing by it. */
  private void meetOneAgainIfMisled() {
    List<Hello.Proof> proofs = proofsToShow();
    context.peers().stream()
        .filter(peer -> !peer.shownProofs.equals(proofs))
        .filter(peer ->
            room.knownSets()
                .anyMatch(set -> provesMember(proofs, set) != provesMember(peer.shownProofs, set)))
        .findFirst()
        .ifPresent(peer -> close(peer, NEW_KEYS));
  }

  private static boolean provesMember(List<Hello.Proof> proofs, ValidatorSet set) {
    return proofs.stream().anyMatch(proof -> set.contains(proof.key()));
  }

  public void advance() {
    if (timer.fires()) {
      List.copyOf(context.connections.values()).forEach(this::closeIfDue);
    }
    if (silenceTimer.fires()) {
      silenceTimer.after(context.params.gossipMillis());
      context.peers().forEach(this::countSilence);
      meetOneAgainIfMisled();
    }
    dialler.advance();
  }

  /**
   * A member or a pinned peer pays for itself, so that no stranger at its address can run up its
   * debts.
   */
  private void choosePayer(Peer peer) {
    Key payer = peer.isPinned ? peer.identity : peer.keyIn(context.currentSet());
    if (!Objects.equals(payer, peer.payer)) {
      peer.payer = payer;
      peer.account.close();
      peer.account = context.ledger.open(peer.origin, payer);
      context.charge(peer, Prices.CONNECTION);
      tellIfVetted(peer);
    }
  }

  /** The transport knows whom it dialled, but not what a caller has proved. */
  private void tellIfVetted(Peer peer) {
    if (!peer.wasDialled()) {
      context.emit(new Effect.Vet(peer.id, peer.isVetted()));
    }
  }

  private @Nullable Key memberKeyOf(Peer peer) {
    return room.knownSets().map(peer::keyIn).filter(Objects::nonNull).findFirst().orElse(null);
  }

  private void closeOneVisitorIfTooMany() {
    List<Peer> visitors =
        context.connections.values().stream()
            .filter(peer -> !peer.isAdmitted() && !peer.isPinned)
            .toList();
    if (visitors.size() >= MAX_VISITORS) {
      close(Crowds.largest(visitors).getFirst(), "too many wait for a place");
    }
  }

  /** Anyone can make a thousand keys, and checking them would hold up the checking of votes. */
  private List<Hello.Proof> worthChecking(Peer peer, List<Hello.Proof> proofs) {
    return Stream.concat(
            proofs.stream().filter(proof -> context.currentSet().contains(proof.key())).distinct(),
            proofs.stream()
                .filter(proof -> !context.currentSet().contains(proof.key()))
                .limit(peer.account.isPayerOverdrawn() ? 0 : MAX_PROOFS_OF_NON_MEMBERS))
        .toList();
  }

  private Hello hello(Address local, List<Hello.Proof> proofs) {
    NetworkSettings settings = context.settings;
    Address address = settings.advertise() == null ? local : settings.advertise();
    boolean isHidden =
        !book.pins.admitsOthers || (settings.advertise() == null && !settings.discovery());
    Hash genesisHash = context.consensus.genesis().hash();
    return new Hello(
        Hello.VERSION, genesisHash, settings.client(), isHidden ? "" : address.toString(), proofs);
  }

  /** N1: both ends come to keep the same one of two connections, without a word about it. */
  private boolean outlivesDuplicates(Peer newer) {
    boolean dialled = newer.dialled != null;
    boolean isLower = context.settings.identity().compareTo(newer.identity) < 0;
    for (Peer older : connectionsOf(newer.identity)) {
      if (older.id.equals(newer.id)) {
        break;
      }
      boolean sameDialler = dialled == (older.dialled != null);
      if (!sameDialler && dialled != isLower) {
        close(newer, "there is another connection");
        return false;
      }
      if (!dialled && newer.hello == null) {
        // The caller may only be seeing where a name leads (N5).
        continue;
      }
      if (sameDialler && !dialled && older.standing != Peer.Standing.LEAVING) {
        closeAfter(older, OLDER_CONNECTION_MILLIS, "there is a newer connection");
      } else {
        close(older, "there is another connection");
      }
    }
    return true;
  }

  private void admit(Peer peer) {
    Peer.Standing place = room.placeFor(peer);
    if (place == Peer.Standing.LEAVING && room.hasTreePlace(peer)) {
      place = Peer.Standing.FOR_TREES;
    } else if (place == Peer.Standing.LEAVING) {
      Peer victim = room.victimFor(peer);
      if (victim == null) {
        sendAddresses(peer);
        closeAfter(peer, FAREWELL_MILLIS, "there is no room");
        return;
      }
      close(victim, "its place goes to a newcomer");
      place = Peer.Standing.ORDINARY;
    }
    peer.standing = place;
    dialler.admitted(peer);
    activateIfReady(peer);
  }

  private void activateIfReady(Peer peer) {
    if (peer.isActive()) {
      context.peersChanged();
      whenActive.accept(peer);
    }
  }

  private void closeAfter(Peer peer, long millis, String reason) {
    peer.standing = Peer.Standing.LEAVING;
    peer.closeMillis = context.now() + millis;
    peer.closeReason = reason;
    context.peersChanged();
    timer.at(peer.closeMillis);
  }

  /** Silence is counted in beats of a timer, so a pause of this node's own is one at most (N3). */
  private void countSilence(Peer peer) {
    long allowedMillis = context.units(SILENT_UNITS) + SILENT_EXTRA_MILLIS;
    if (context.now() >= peer.pausedUntilMillis
        && peer.silentBeats++ * context.params.gossipMillis()
            >= allowedMillis * (context.load.isFinalityLagging() ? LENIENCE : 1)) {
      close(peer, "it is silent");
    }
  }

  private void closeIfDue(Peer peer) {
    if (peer.isActive()) {
      return;
    }
    // A node that finds room nowhere could otherwise never catch up (N5).
    long foldMillis = peer.awaitsFold ? context.units(1) : 0;
    long dueMillis =
        peer.isLeaving() ? peer.closeMillis + foldMillis : peer.connectedMillis + GREETING_MILLIS;
    String reason = peer.isLeaving() ? peer.closeReason : "it did not finish its greeting";
    if (context.now() >= dueMillis) {
      close(peer, reason);
    } else {
      timer.at(dueMillis);
    }
  }

  private void close(Peer peer, String reason) {
    context.emit(new Effect.Disconnect(peer.id, reason, false));
    remove(peer, reason);
  }
}
