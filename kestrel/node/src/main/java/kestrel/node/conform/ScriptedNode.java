package kestrel.node.conform;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.codec.Body;
import kestrel.codec.Challenge;
import kestrel.codec.Encodable;
import kestrel.codec.Header;
import kestrel.codec.Heartbeat;
import kestrel.codec.Justification;
import kestrel.codec.UnsealedHeader;
import kestrel.codec.Vote;
import kestrel.consensus.BlockStatus;
import kestrel.consensus.Checkpoint;
import kestrel.consensus.Consensus;
import kestrel.consensus.ConsensusStatus;
import kestrel.consensus.Effect;
import kestrel.consensus.KeyLog;
import kestrel.consensus.Limits;
import kestrel.consensus.Order;
import kestrel.consensus.SavedRounds;
import kestrel.consensus.Signatures;
import kestrel.consensus.SlotClock;
import kestrel.consensus.Start;
import kestrel.consensus.ValidJustification;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.signer.MemoryDisk;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SigningLogs;
import org.jspecify.annotations.Nullable;

/**
 * The real consensus and the real signer, in a world where every effect is done at once (C5). The
 * signer writes to memory, and the script gives the verdicts.
 */
final class ScriptedNode {
  /** How a process begins. */
  record Birth(long wallMillis, Challenge challenge, boolean launch) {}

  private final Header genesis;
  private final List<byte[]> seeds;
  private final boolean autoResume;
  private final Map<Hash, Boolean> verdicts = new HashMap<>();
  private MemoryDisk logDisk = new MemoryDisk();
  private MemoryDisk mirrorDisk = new MemoryDisk();
  private Signer signer;
  private Consensus consensus;

  ScriptedNode(
      Header genesis, List<byte[]> seeds, boolean autoResume, List<KeyLog> logs, Birth birth)
      throws SignerException {
    this.genesis = genesis;
    this.seeds = seeds;
    this.autoResume = autoResume;
    install(logs);
    signer = Signer.open(genesis.hash(), seeds, logDisk, mirrorDisk, autoResume);
    consensus = start(Checkpoint.genesis(genesis), null, birth);
  }

  ConsensusStatus status() {
    return consensus.status();
  }

  SlotClock clock() {
    return consensus.clock();
  }

  void pass(long millis) {
    consensus.tick(consensus.clock().timerMillis() + millis);
  }

  void jump(long wallMillis) {
    consensus.wallClockMoved(wallMillis - consensus.clock().timerMillis());
  }

  void block(Header header, BlockStatus status) {
    Hash hash = header.hash();
    consensus.header(header);
    if (status != BlockStatus.HEADER) {
      consensus.body(hash);
    }
    if (status == BlockStatus.VALID || status == BlockStatus.REJECTED) {
      verdicts.putIfAbsent(hash, status == BlockStatus.VALID);
      giveVerdict(hash);
    }
  }

  void votes(List<Vote> votes) {
    consensus.votes(
        votes.stream().filter(v -> consensus.wouldHold(v) && v.isValidlySigned()).toList());
  }

  void heartbeats(List<Heartbeat> beats) {
    consensus.heartbeats(beats.stream().filter(b -> b.isValidlySigned(genesis.hash())).toList());
  }

  void justification(Justification justification) {
    Checkpoint finalized = consensus.checkpoint();
    ValidJustification.check(justification, finalized.setId(), finalized.set())
        .ifPresent(consensus::justification);
  }

  void restart(Birth birth, boolean keepsChain, @Nullable List<KeyLog> logs)
      throws SignerException {
    Consensus before = consensus;
    if (before.isDiverged()) {
      return;
    }
    signer.close();
    if (logs != null) {
      install(logs);
    }
    signer = Signer.open(genesis.hash(), seeds, logDisk, mirrorDisk, autoResume);
    consensus =
        keepsChain
            ? start(before.checkpoint(), before.allHeldRounds(), birth)
            : start(Checkpoint.genesis(genesis), null, birth);
    verdicts.clear();
    for (Header header : keepsChain ? before.liveAndDeadHeaders() : List.<Header>of()) {
      consensus.reload(header);
      block(
          header,
          switch (before.statusOf(header.hash())) {
            case VALID -> BlockStatus.VALID;
            case WHOLE, REJECTED -> BlockStatus.WHOLE;
            default -> BlockStatus.HEADER;
          });
    }
  }

  /** F9 to the letter: each rule's effects are answered before the next fires. */
  List<Encodable> settle() throws SignerException {
    List<Encodable> signed = new ArrayList<>();
    boolean goesOn;
    do {
      boolean fired = consensus.fireRule();
      List<Effect> effects = consensus.takeEffects();
      for (Effect effect : effects) {
        carryOut(effect, signed);
      }
      goesOn = fired || !effects.isEmpty();
    } while (goesOn);
    consensus.takeNews();
    return signed;
  }

  private void carryOut(Effect effect, List<Encodable> signed) throws SignerException {
    switch (effect) {
      case Effect.Execute(Header header) -> giveVerdict(header.hash());
      case Effect.Build build -> consensus.built(emptyBlock(build));
      case Effect.Persist _ -> consensus.persisted();
      case Effect.Finalize _ -> consensus.finalized();
      case Effect.Sign(List<Order> orders) -> {
        Signatures signatures = signer.carryOut(orders);
        signed.addAll(signatures.cast());
        signed.addAll(signatures.sealed());
        signed.addAll(signatures.heartbeats());
        signatures.sealed().forEach(header -> verdicts.putIfAbsent(header.hash(), true));
        consensus.signed(signatures);
      }
      default -> {}
    }
  }

  private Consensus start(Checkpoint finalized, @Nullable SavedRounds rounds, Birth birth) {
    return new Consensus(
        new Start(
            genesis,
            finalized,
            rounds,
            signer.logs(),
            birth.wallMillis,
            birth.challenge,
            birth.launch),
        Limits.NONE);
  }

  private void giveVerdict(Hash hash) {
    Boolean valid = verdicts.get(hash);
    if (valid != null) {
      consensus.executed(hash, valid);
    }
  }

  private void install(List<KeyLog> logs) throws SignerException {
    logDisk = new MemoryDisk();
    mirrorDisk = new MemoryDisk();
    List<Key> keys = logs.stream().map(KeyLog::key).toList();
    try (SigningLogs stored = SigningLogs.open(genesis.hash(), keys, logDisk, mirrorDisk, true)) {
      stored.install(logs);
    }
  }

  private static UnsealedHeader emptyBlock(Effect.Build build) {
    Header parent = build.parent();
    return new UnsealedHeader(
        parent.hash(),
        parent.number() + 1,
        parent.stateRoot(),
        Body.EMPTY.root(),
        build.slot(),
        build.rank(),
        null);
  }
}
