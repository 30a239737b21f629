package kestrel.engine.peers;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.GetPeers;

/** Decides whom to dial, and when to ask for more addresses (N5). */
final class Dialler {
  private static final long FIRST_ASK_MILLIS = 250;
  private static final long MAX_ASK_MILLIS = 5000;

  /** Longer than a node with no room keeps a connection open. */
  private static final long LASTING_MILLIS = 4000;

  /** After this long, a boot node's address may lead elsewhere. */
  private static final long LAPSE_MILLIS = 25_000;

  private static final long PACE_MILLIS = 20;

  /** A book full of dead addresses would otherwise be gone through, and dialled, without end. */
  private static final int ADDRESSES_PER_MILLI = 16;

  private final PeerContext context;
  private final AddressBook book;
  private final PeerSlots room;
  private final Timer timer;

  /** Dials that have not yet ended in a failure, or in a greeted peer. */
  private final SequencedMap<Address, AddressBook.Entry> dialling = new LinkedHashMap<>();

  private long healedInUnit = -1;
  private long spreadInUnit = -1;
  private long nextAskMillis = Long.MIN_VALUE;
  private long askIntervalMillis = FIRST_ASK_MILLIS;

  Dialler(PeerContext context, AddressBook book, PeerSlots room) {
    this.context = context;
    this.book = book;
    this.room = room;
    this.timer = context.newTimer();
  }

  void reconsider() {
    timer.paced(PACE_MILLIS);
  }

  void dialAgain(Address address) {
    dialAgain(address, Set.of());
  }

  private void dialAgain(Address address, Set<Key> spared) {
    AddressBook.Entry entry = book.entryOf(address);
    if (book.pins.mayDial(entry) && !dialling.containsKey(address)) {
      dial(entry, spared);
    }
  }

  void dialAnyMember() {
    List<AddressBook.Entry> choices = unconnected();
    choices.removeIf(entry -> entry.validator == null || entry.nextDialMillis > context.now());
    if (!choices.isEmpty()) {
      dialForTrees(context.pick(choices).address);
    }
  }

  void dialForTrees(Address address) {
    AddressBook.Entry entry = book.entryOf(address);
    if (book.pins.mayDial(entry) && !dialling.containsKey(address) && !leadsHere(entry)) {
      dial(entry, connected());
      entry.isForTrees = true;
    }
  }

  void needless(Address address) {
    dialling.remove(address);
    book.entryOf(address).reachedMillis = context.now();
    reconsider();
  }

  void failed(Address address, String why) {
    dialling.remove(address);
    book.backOff(address, false, why);
    reconsider();
  }

  void admitted(Peer peer) {
    if (peer.dialled != null) {
      dialling.remove(peer.dialled);
      if (context.settings.discovery()) {
        context.send(peer, new GetPeers());
      }
    }
    reconsider();
  }

  void left(Peer peer, String why) {
    boolean hadLasted = context.now() - peer.connectedMillis >= LASTING_MILLIS;
    if (peer.dialled != null) {
      dialling.remove(peer.dialled);
      book.backOff(peer.dialled, hadLasted, why);
    }
    if (hadLasted && peer.isAdmitted()) {
      book.miss(peer.identity);
    }
    reconsider();
  }

  void advance() {
    if (!timer.firesAfterResting(book.entries().size() / ADDRESSES_PER_MILLI)) {
      return;
    }
    long slot = context.slot();
    long unit = context.unit();
    long nextSlotMillis =
        context.consensus.clock().timerAt(context.params.slotStartMillis(slot + 1));
    timer.at(Math.min(nextSlotMillis, context.now() + MAX_ASK_MILLIS));
    boolean isShort = dialUpTo(outboundShortfall(), _ -> true);
    dialUpTo(context.settings.bootNodes().size(), entry -> entry.isMissed);
    dialUpTo(book.wants(), entry -> entry.wants > 0);
    for (ValidatorSet set : room.ownSets()) {
      isShort |= dialMembersOf(set);
    }
    if (isShort && context.settings.discovery()) {
      askForAddresses();
    }
    if (unit != spreadInUnit && room.isDiallingCrowded()) {
      spreadInUnit = unit;
      dialAnotherHost();
    }
    if (room.needsOtherPeers() && unit != healedInUnit) {
      healedInUnit = unit;
      dialSomeoneNew();
      context.settings.bootNodes().stream()
          .filter(this::mayLeadToABetterPeer)
          // A second connection would end the first (N1), with any block that is on its way.
          .forEach(boot -> dialAgain(boot, connected()));
    }
  }

  private boolean mayLeadToABetterPeer(Address boot) {
    return boot.isName()
        && room.isStalled()
        && context.now() - book.entryOf(boot).reachedMillis >= LAPSE_MILLIS
        && context.peers().stream().anyMatch(peer -> book.leadsTo(boot, peer.identity));
  }

  private Set<Key> connected() {
    Set<Key> connected = new HashSet<>();
    context.connections.values().forEach(peer -> connected.add(peer.identity));
    return connected;
  }

  /**
   * Strangers can answer at any number of addresses, but not as a boot node or a member. Hints of
   * members may be false, so they have only some of the other draws.
   */
  private void dialSomeoneNew() {
    List<AddressBook.Entry> choices = unconnected();
    if (context.random.nextBoolean()) {
      choices.removeIf(entry -> !entry.isBoot && entry.validator == null);
    }
    if (choices.isEmpty()) {
      choices = unconnected();
    }
    if (!choices.isEmpty()) {
      dial(draw(choices, entry -> entry.isBoot || (entry.isProved && entry.validator != null)));
    }
  }

  /** If it answers, it takes a place from the crowd. */
  private void dialAnotherHost() {
    Set<String> hosts = new HashSet<>();
    for (Peer peer : context.connections.values()) {
      if (peer.dialled != null) {
        hosts.add(peer.dialled.host());
      }
    }
    dialUpTo(1, entry -> !hosts.contains(entry.address.host()));
  }

  private long outboundShortfall() {
    if (!context.settings.discovery()) {
      return context.settings.bootNodes().size();
    }
    return room.diallingTarget() - count(peer -> peer.dialled != null) - dialling.size();
  }

  private boolean dialMembersOf(ValidatorSet set) {
    Predicate<AddressBook.Entry> isHinted =
        entry -> entry.validator != null && set.contains(entry.validator);
    long shortfall =
        Math.min(context.settings.validatorPeers(), set.size() - 1)
            - count(peer -> peer.isMemberOf(set))
            - dialling.values().stream().filter(isHinted).count();
    // Hints can be missing or wrong, so failing those, it looks behind one untried address.
    return dialUpTo(shortfall, isHinted)
        && dialUpTo(dialling.isEmpty() ? 1 : 0, entry -> !entry.isProved);
  }

  /** Returns whether there were too few addresses to dial. */
  private boolean dialUpTo(long wanted, Predicate<AddressBook.Entry> suits) {
    if (wanted <= 0) {
      return false;
    }
    List<AddressBook.Entry> choices = new ArrayList<>();
    for (AddressBook.Entry entry : unconnected()) {
      if (suits.test(entry) && entry.nextDialMillis <= context.now()) {
        choices.add(entry);
      } else if (suits.test(entry)) {
        timer.at(entry.nextDialMillis);
      }
    }
    for (int i = 0; i < wanted; i++) {
      if (choices.isEmpty()) {
        return true;
      }
      dial(draw(choices, entry -> entry.isBoot || entry.isProved));
    }
    return false;
  }

  /** Takes one out. Half the draws are among the known ones, so that no hearsay hides those. */
  private AddressBook.Entry draw(
      List<AddressBook.Entry> choices, Predicate<AddressBook.Entry> isKnown) {
    List<AddressBook.Entry> known = choices.stream().filter(isKnown).toList();
    AddressBook.Entry entry =
        context.pick(known.isEmpty() || context.random.nextBoolean() ? choices : known);
    choices.remove(entry);
    return entry;
  }

  /** A peer may name another's address, so only a dial shows who is there. */
  private List<AddressBook.Entry> unconnected() {
    Set<Key> connected = connected();
    List<AddressBook.Entry> entries = new ArrayList<>();
    for (AddressBook.Entry entry : book.entries()) {
      if ((entry.isBoot || entry.wants > 0 || context.settings.discovery())
          && !(entry.isProved && connected.contains(entry.identity))
          && !leadsHere(entry)
          && book.pins.mayDial(entry)
          && !dialling.containsKey(entry.address)) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /**
   * A keeper's or a boot node's address may lead here today, and to that node tomorrow (R5.5, N5).
   */
  private boolean leadsHere(AddressBook.Entry entry) {
    return entry.isProved
        && Objects.equals(context.settings.identity(), entry.identity)
        && entry.wants == 0
        && (!entry.isBoot || context.now() - entry.reachedMillis < LAPSE_MILLIS);
  }

  private void dial(AddressBook.Entry entry) {
    dial(entry, Set.of());
  }

  private void dial(AddressBook.Entry entry, Set<Key> spared) {
    entry.isForTrees = false;
    dialling.put(entry.address, entry);
    context.emit(new Effect.Dial(entry.address, entry.isBoot || entry.mayBePrivate, spared));
  }

  private void askForAddresses() {
    if (context.peers().isEmpty()) {
      return;
    }
    if (context.now() >= nextAskMillis) {
      context.send(context.pick(context.peers()), new GetPeers());
      nextAskMillis = context.now() + askIntervalMillis;
      askIntervalMillis = Math.min(MAX_ASK_MILLIS, 2 * askIntervalMillis);
    }
    timer.at(nextAskMillis);
  }

  private long count(Predicate<Peer> suits) {
    return context.connections.values().stream()
        .filter(peer -> peer.isAdmitted() && peer.standing != Peer.Standing.FOR_TREES)
        .filter(suits)
        .count();
  }
}
