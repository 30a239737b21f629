package kestrel.conformance.ops;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.api.StartState;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.sync.JustificationQueue;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Roll;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import org.jspecify.annotations.Nullable;

/**
 * The real consensus and the real signer, in a world where every effect is done at once (C5). The
 * signer writes to memory, and the script gives the verdicts.
 */
final class ScriptedNode {
  /** How a process begins. */
  record Birth(long wallMillis, Challenge challenge, boolean launch) {}

  /** F12 and F13: the rules that every state holds, and the setting of every process. */
  record Trust(@Nullable StakeRules rules, @Nullable OperatorCheckpoint checkpoint) {}

  /** A header, and how far it had come when its process ended. */
  private record Held(Header header, BlockStatus status) {}

  private static final PeerId SERVER = new PeerId(0);

  private final Header genesis;
  private final List<byte[]> seeds;
  private final boolean autoResume;
  private final Trust trust;
  private final Set<Hash> finalizedBlocks = new HashSet<>();
  private final Map<Hash, Boolean> verdicts = new HashMap<>();
  private MemoryDisk logDisk = new MemoryDisk();
  private MemoryDisk mirrorDisk = new MemoryDisk();
  private @Nullable SavedRounds savedRounds;
  private List<Held> savedBlocks = List.of();
  private Signer signer;
  private Consensus consensus;
  private JustificationQueue justifications;

  ScriptedNode(
      Header genesis,
      List<byte[]> seeds,
      boolean autoResume,
      List<SigningLog> logs,
      Trust trust,
      Birth birth)
      throws SignerException {
    this.genesis = genesis;
    this.seeds = seeds;
    this.autoResume = autoResume;
    this.trust = trust;
    install(logs);
    signer = Signer.open(genesis.hash(), seeds, logDisk, mirrorDisk, autoResume);
    consensus = start(Checkpoint.genesis(genesis), FinalityProof.GENESIS, birth);
    justifications = new JustificationQueue(consensus, consensus);
  }

  ConsensusStatus status() {
    return consensus.status();
  }

  void admitLaunchedKeys() {
    consensus.admitLaunchedKeys();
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

  void words(List<Word> words) {
    consensus.words(words.stream().filter(word -> word.isValidlySigned(genesis.hash())).toList());
  }

  void roll(Roll roll) {
    if (roll.heartbeat().isValidlySigned(genesis.hash())) {
      consensus.roll(roll);
    }
  }

  /** As if a peer had served it and left, so that one which cannot be used now is ignored (F8). */
  void justification(Justification justification) {
    justifications.offer(SERVER, consensus.checkpoint().setId(), justification);
    if (justifications.advance() instanceof SignatureCheck.OfJustification check) {
      justifications.checked(SERVER, check.run().justification());
      justifications.advance();
    }
    justifications.forget(SERVER);
  }

  void restart(Birth birth, boolean keepsChain, @Nullable List<SigningLog> logs)
      throws SignerException {
    Consensus before = consensus;
    if (before.isDiverged()) {
      return;
    }
    List<Held> inChain =
        before.liveAndDeadHeaders().stream()
            .map(header -> new Held(header, before.statusOf(header.hash())))
            .toList();
    if (savedRounds == null
        || savedRounds.finalizedNumber() <= before.checkpoint().header().number()) {
      savedRounds = before.allHeldRounds();
      savedBlocks = inChain;
    }
    signer.close();
    if (logs != null) {
      install(logs);
    }
    if (logs != null && !keepsChain) {
      savedRounds = null;
      savedBlocks = List.of();
    }
    signer = Signer.open(genesis.hash(), seeds, logDisk, mirrorDisk, autoResume);
    consensus =
        keepsChain
            ? start(before.checkpoint(), before.allHeldRounds().proof(), birth)
            : start(Checkpoint.genesis(genesis), FinalityProof.GENESIS, birth);
    justifications = new JustificationQueue(consensus, consensus);
    verdicts.clear();
    if (keepsChain) {
      inChain.forEach(held -> reload(held, held.status == BlockStatus.VALID));
    }
    savedBlocks.forEach(held -> reload(held, false));
  }

  private void reload(Held held, boolean isValid) {
    consensus.reload(held.header);
    boolean isWhole = held.status != BlockStatus.HEADER && held.status != BlockStatus.DEAD;
    BlockStatus withoutVerdict = isWhole ? BlockStatus.WHOLE : BlockStatus.HEADER;
    block(held.header, isValid ? BlockStatus.VALID : withoutVerdict);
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
      case Effect.Finalize write -> {
        write.chain().forEach(header -> finalizedBlocks.add(header.hash()));
        consensus.finalized();
      }
      case Effect.Sign(List<SigningRequest> orders) -> {
        SigningResult signatures = signer.carryOut(orders);
        signed.addAll(signatures.cast());
        signed.addAll(signatures.sealed());
        signed.addAll(signatures.heartbeats());
        signatures.sealed().forEach(header -> verdicts.putIfAbsent(header.hash(), true));
        consensus.signed(signatures);
      }
      default -> {}
    }
  }

  private Consensus start(Checkpoint finalized, FinalityProof proof, Birth birth) {
    Consensus started =
        Consensus.forScripts(
            new StartState(
                genesis,
                finalized,
                proof,
                savedRounds,
                signer.logs(),
                signer.claimSecrets(),
                birth.wallMillis,
                birth.challenge,
                birth.launch));
    if (finalized.header().equals(genesis)) {
      finalizedBlocks.clear();
      finalizedBlocks.add(genesis.hash());
    }
    started.expiry().setRules(trust.rules);
    if (trust.checkpoint instanceof OperatorCheckpoint checkpoint) {
      started.expiry().setCheckpoint(checkpoint, finalizedBlocks.contains(checkpoint.block()));
    }
    return started;
  }

  private void giveVerdict(Hash hash) {
    Boolean valid = verdicts.get(hash);
    if (valid != null) {
      consensus.executed(hash, valid);
    }
  }

  private void install(List<SigningLog> logs) throws SignerException {
    logDisk = new MemoryDisk();
    mirrorDisk = new MemoryDisk();
    List<Key> keys = logs.stream().map(SigningLog::key).toList();
    try (SlashingProtection stored =
        SlashingProtection.open(genesis.hash(), keys, logDisk, mirrorDisk, true)) {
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
            null)
        .with(null, parent.seed());
  }
}
