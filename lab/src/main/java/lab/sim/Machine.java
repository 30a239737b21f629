package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import kestrel.crypto.Key;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Address;
import kestrel.signer.RoundsLog;
import org.jspecify.annotations.Nullable;

/** What outlasts a process: an address, an identity, perhaps a key, and three disks. */
final class Machine {
  record Backup(ChainDisk chain, MemoryDisk log, MemoryDisk mirror) {}

  final int index;
  final Scenario.Role role;
  final Address address;
  final List<byte[]> seeds;
  final SequencedSet<Address> bootNodes = new LinkedHashSet<>();

  /** What its clients have submitted, which a node keeps across restarts (R2). */
  final List<Transaction> accepted = new ArrayList<>();

  Key identity;
  ChainDisk chain;
  MemoryDisk log = new MemoryDisk();
  MemoryDisk mirror = new MemoryDisk();
  boolean autoResume = true;

  /** How wrong its wall clock is, beyond the error that the spec allows. */
  long wrongByMillis;

  long wrongSinceMillis;

  /** How often it has been swapped for another machine, with another clock. */
  int replacements;

  /** The highest block that it has ever finalized, whatever it has lost since. */
  long highestFinalized;

  /** Like version 0.2.0, it has no feature (N3.1). Only a relay is a fair copy of that. */
  boolean isOld;

  boolean hasBug;
  Quirk quirk = Quirk.NONE;
  @Nullable SimulatedSigner signer;
  boolean isRetired;

  /** It is not started until a failover or healing. */
  boolean isOnStandby;

  /** Whether it has lost a disk since it last ran, and so what it had promised. */
  boolean hasLostChain;

  boolean hasLostLog;

  @Nullable Backup backup;
  @Nullable SimulatedNode process;

  Machine(int index, Scenario.Role role, List<byte[]> seeds, Key identity, Header genesis) {
    this.index = index;
    this.role = role;
    this.address = new Address("node" + index, 1);
    this.seeds = seeds;
    this.identity = identity;
    this.chain = new ChainDisk(genesis);
    this.hasBug = role == Scenario.Role.DISSENTER;
  }

  /** What its running process has saved with its logs (S3.2). */
  RoundsLog rounds() {
    return requireNonNull(process).rounds;
  }

  void backUp() {
    backup = new Backup(chain.copy(), log.copy(), mirror.copy());
  }

  @Override
  public String toString() {
    return address.host();
  }
}
