package kestrel.engine.peers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.api.Unreached;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.Peers;
import org.jspecify.annotations.Nullable;

/** The addresses that the node has heard of, those that failed included (N5). */
public final class AddressBook {
  private static final int CAPACITY = 4096;
  private static final int MAX_DISCOVERED_SHOWN = 16;
  private static final long FIRST_BACK_OFF_MILLIS = 100;
  private static final long MAX_BACK_OFF_MILLIS = 5000;

  static final class Entry {
    final Address address;
    boolean isBoot;

    /** Whether a dial has got through, so that what follows is proved and not hearsay. */
    boolean isProved;

    /** Whether a peer at a private address, or an earlier run, has named it (N5). */
    boolean mayBePrivate;

    @Nullable Key identity;
    @Nullable Key validator;

    /** A boot node that was a peer, and has not been reached since. */
    boolean isMissed;

    /**
     * For how many reasons it is kept connected, room or not: as a keeper's (R5.5, N15), or by the
     * operator's word.
     */
    int wants;

    /** Whether the last dial was made in search of a root or a hub (N17). */
    boolean isForTrees;

    /** Why the last dial did not give a peer that is still there. */
    @Nullable String trouble;

    /** When a dial last got through. */
    long reachedMillis;

    int failures;
    long nextDialMillis = Long.MIN_VALUE;

    Entry(Address address) {
      this.address = address;
    }

    /** Whether it may be named to those who would dial it even if it were private (N5). */
    boolean isVouchedFor() {
      return isBoot || isProved || mayBePrivate;
    }

    Peers.Entry listed() {
      return new Peers.Entry(address.toString(), validator);
    }
  }

  final Pins pins = new Pins();

  private final PeerContext context;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Address, Entry> byAddress = new HashMap<>();
  private int wants;

  AddressBook(PeerContext context) {
    this.context = context;
    for (Address address : context.settings.bootNodes()) {
      entryOf(address).isBoot = true;
    }
  }

  List<Entry> entries() {
    return entries;
  }

  boolean knows(String text) {
    return byAddress.containsKey(Address.parse(text));
  }

  /** Notes what a Hello or a Peers says of an address. */
  void hear(String text, @Nullable Key identity, @Nullable Key validator, boolean mayBePrivate) {
    Address address = Address.parse(text);
    if (address == null || !address.isDiallable()) {
      return;
    }
    Entry entry = entryOf(address);
    entry.mayBePrivate |= mayBePrivate;
    if (!entry.isProved) {
      attribute(entry, identity);
      entry.validator = validator == null ? entry.validator : validator;
    }
  }

  /** Hearsay. Another's Hello with a pinned peer's address must not make that public (N5.1). */
  void attribute(Entry entry, @Nullable Key identity) {
    if (identity != null && !entry.isProved && !pins.has(entry.identity)) {
      entry.identity = identity;
    }
  }

  Entry reached(Address address, Key identity) {
    // A boot node that turns up elsewhere may have left its old address to another.
    for (Address boot : context.settings.bootNodes()) {
      Entry old = entryOf(boot);
      old.isProved &= !(old.isMissed && Objects.equals(identity, old.identity));
    }
    Entry entry = entryOf(address);
    entry.reachedMillis = context.now();
    entry.isProved = true;
    entry.isMissed = false;
    entry.identity = identity;
    return entry;
  }

  /** Whether the last dial of this address that got through reached this identity. */
  public boolean leadsTo(@Nullable Address address, Key identity) {
    return byAddress.get(address) instanceof Entry entry
        && entry.isProved
        && Objects.equals(identity, entry.identity);
  }

  /** Whether the first dial of this address is yet to end, or has just reached this identity. */
  public boolean maySoonLeadTo(@Nullable Address address, Key identity) {
    return byAddress.get(address) instanceof Entry entry
        && (entry.isBoot || entry.wants > 0)
        && pins.mayDial(entry)
        && entry.trouble == null
        && (!entry.isProved || leadsTo(address, identity));
  }

  void want(Address address, boolean mayBePrivate) {
    Entry entry = entryOf(address);
    entry.wants++;
    entry.mayBePrivate |= mayBePrivate;
    wants++;
  }

  void stopWanting(Address address) {
    entryOf(address).wants--;
    wants--;
  }

  /** At least as many as there are wanted addresses. */
  int wants() {
    return wants;
  }

  boolean isWanted(@Nullable Address address) {
    return byAddress.get(address) instanceof Entry entry && entry.wants > 0;
  }

  boolean isForTrees(@Nullable Address address) {
    return byAddress.get(address) instanceof Entry entry && entry.isForTrees;
  }

  /** Whether a dial of a boot node has reached this identity. */
  boolean isBootNode(Key identity) {
    return context.settings.bootNodes().stream()
        .map(this::entryOf)
        .anyMatch(entry -> entry.isProved && Objects.equals(identity, entry.identity));
  }

  /** A boot node that restarts may know nobody, so those who knew it must come and find it. */
  void miss(Key identity) {
    for (Address address : context.settings.bootNodes()) {
      Entry entry = entryOf(address);
      entry.isMissed |= Objects.equals(identity, entry.identity);
    }
  }

  /** A dial has failed, or its connection has ended. */
  void backOff(Address address, boolean hadLasted, String why) {
    Entry entry = entryOf(address);
    entry.trouble = why;
    entry.failures = hadLasted ? 0 : Math.min(entry.failures + 1, 16);
    long most = Math.min(MAX_BACK_OFF_MILLIS, FIRST_BACK_OFF_MILLIS << entry.failures);
    entry.nextDialMillis = context.now() + context.random.nextLong(most / 2, most);
  }

  /** What an earlier run knew. Boot nodes still come first, however many of these are dead. */
  public void restore(Peers saved) {
    saved.entries().forEach(entry -> hear(entry.address(), null, entry.validator(), true));
    entries.forEach(entry -> entry.isMissed |= entry.isBoot && !saved.entries().isEmpty());
  }

  /** What the next run should know: peers first, then what has worked, and last what has failed. */
  public Peers best() {
    Set<Key> connected = new HashSet<>();
    context.peers().forEach(peer -> connected.add(peer.identity));
    return new Peers(
        entries.stream()
            .filter(entry ->
                !entry.isBoot && !Objects.equals(entry.identity, context.settings.identity()))
            // The next run dials whatever it finds saved, private or not.
            .filter(entry -> entry.isVouchedFor() && !isSecret(entry))
            .sorted(
                Comparator.<Entry, Boolean>comparing(entry -> !connected.contains(entry.identity))
                    .thenComparing(entry -> !entry.isProved)
                    .thenComparingInt(entry -> entry.failures)
                    .thenComparing(entry -> entry.address))
            .limit(Peers.MAX_COUNT)
            .map(Entry::listed)
            .toList());
  }

  /**
   * A peer at a private address believes private addresses, so it is told no outsider's hearsay.
   */
  Peers sample(Origin asker) {
    List<Peers.Entry> sample = new ArrayList<>();
    for (int i = 0; i < entries.size() && sample.size() < Peers.MAX_COUNT; i++) {
      Collections.swap(entries, i, context.random.nextInt(i, entries.size()));
      if (mayName(entries.get(i), asker)) {
        sample.add(entries.get(i).listed());
      }
    }
    return new Peers(sample);
  }

  boolean mayName(String address, Origin reader) {
    return byAddress.get(Address.parse(address)) instanceof Entry entry && mayName(entry, reader);
  }

  private boolean mayName(Entry entry, Origin reader) {
    return (!reader.isPrivate() || entry.isVouchedFor()) && !isSecret(entry);
  }

  private boolean isSecret(Entry entry) {
    return pins.has(entry.address) || pins.has(entry.identity);
  }

  /** The addresses whose last dial came to nothing, but for those of these identities. */
  List<Unreached> unreached(Set<Key> connected) {
    List<Unreached> all = new ArrayList<>();
    int discovered = 0;
    for (Entry entry : entries) {
      if (entry.trouble != null && !(entry.isProved && connected.contains(entry.identity))) {
        Unreached.Kind kind = kindOf(entry);
        if (kind != Unreached.Kind.DISCOVERED || discovered++ < MAX_DISCOVERED_SHOWN) {
          all.add(new Unreached(entry.address.toString(), kind, entry.trouble));
        }
      }
    }
    return all;
  }

  private Unreached.Kind kindOf(Entry entry) {
    if (isSecret(entry)) {
      return Unreached.Kind.PINNED;
    }
    if (entry.isBoot) {
      return Unreached.Kind.BOOT;
    }
    return entry.wants > 0 ? Unreached.Kind.WANTED : Unreached.Kind.DISCOVERED;
  }

  Entry entryOf(Address address) {
    Entry entry = byAddress.get(address);
    if (entry == null) {
      if (entries.size() >= CAPACITY + context.settings.bootNodes().size() + wants) {
        forgetOne();
      }
      entry = new Entry(address);
      entries.add(entry);
      byAddress.put(address, entry);
    }
    return entry;
  }

  /** Hearsay goes first, so that a flood of it does not push out addresses that have worked. */
  private void forgetOne() {
    for (int tries = 0; ; tries++) {
      int index = context.random.nextInt(entries.size());
      Entry entry = entries.get(index);
      if (!entry.isBoot && entry.wants == 0 && (!entry.isProved || tries >= 16)) {
        Collections.swap(entries, index, entries.size() - 1);
        byAddress.remove(entries.removeLast().address);
        return;
      }
    }
  }
}
