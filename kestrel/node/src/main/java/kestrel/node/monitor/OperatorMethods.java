package kestrel.node.monitor;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import kestrel.chain.Blockchain;
import kestrel.chain.UpgradeRehearsal;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.node.disk.DiskService;
import kestrel.node.divergence.Divergence;
import kestrel.node.divergence.DivergenceService;
import kestrel.node.divergence.ShadowRecord;
import kestrel.node.loop.EventLoop;
import kestrel.node.pair.PairReport;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import kestrel.sandbox.WasmModule;
import kestrel.store.api.StateGone;
import kestrel.store.api.Unexecuted;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The {@code tessera_} methods of R1, which are about this node rather than the chain. */
public record OperatorMethods(
    EventLoop loop,
    DiskService disk,
    DivergenceService divergences,
    Blockchain chain,
    StatusCollector collector,
    ShadowRecord shadow) {
  record Status(
      long stallSlots,
      String client,
      Condition condition,
      String advice,
      Participation.Report participation,
      boolean safeToStop,
      @Nullable LaunchReport launch,
      String genesis,
      @Nullable ChainReport chain,
      boolean caughtUp,
      boolean expired,
      @Nullable Summary head,
      @Nullable Summary finalized,
      Progress progress,
      long set,
      long round,
      int peers,
      boolean alarm,
      Divergence.@Nullable Summary divergence,
      ClockReport clock,
      @Nullable String conflict,
      String checkpoint,
      @Nullable Unexecuted unexecuted,
      @Nullable PairReport pair,
      List<OwnKey> keys) {}

  /** What a status tells, all read between the same two events. */
  private record Moment(
      ConsensusStatus consensus,
      Condition condition,
      Participation.Report participation,
      boolean isSafeToStop,
      @Nullable LaunchReport launch,
      int peers,
      boolean isAlarmed,
      Divergence.@Nullable Summary divergence,
      @Nullable String conflict,
      ClockReport clock,
      @Nullable PairReport pair) {}

  record Summary(String hash, long number, String stateRoot) {
    Summary(Header header) {
      this(header.hash().toString(), header.number(), header.stateRoot().toString());
    }
  }

  /** How far the node has got, which after a start on an old disk is less than it has said. */
  record Progress(Summary head, Summary finalized) {}

  record OwnKey(String key, boolean voting, boolean trusted, boolean contested, boolean lostSeat) {}

  record Rehearsed(
      List<String> witnesses,
      List<String> faults,
      List<String> changes,
      String replaces,
      List<String> payers,
      List<String> spoiled) {}

  public void addTo(Methods methods) {
    methods.add("tessera_status", _ -> status());
    long startingBlock = chain.store().finalized().number();
    methods.add("system_syncState", _ -> loop.ask(engine -> syncState(engine, startingBlock)));
    methods.add("tessera_finality", _ -> collector.finality());
    methods.add("tessera_shadow", _ -> shadow.summary());
    methods.add(
        "tessera_blockTimes", arguments -> chain.times().of(arguments.parsed(0, Hash::fromHex)));
  }

  /** R4: these are for the operator's own listener, at which no proxy is pointed. */
  public void addPrivateTo(Methods methods) {
    new PeerMethods(loop, collector.config().network().pinnedOnly()).addTo(methods);
    LogLevel.addTo(methods);
    methods.add(
        "tessera_signingHistory", _ -> JsonMapper.shared().readTree(disk.history().toJson()));
    methods.add(
        "tessera_rehearse",
        arguments -> rehearse(arguments.parsed(0, Hash::fromHex), arguments.bytes(1)));
  }

  private static Map<String, Long> syncState(Engine engine, long startingBlock) {
    long head = engine.consensus().status().head().number();
    long highest =
        PeerSummary.mostCredible(engine.peers()).stream()
            .mapToLong(peer -> peer.status().head().number())
            .reduce(head, Math::max);
    return Map.of("startingBlock", startingBlock, "currentBlock", head, "highestBlock", highest);
  }

  public int peers() {
    return loop.ask(engine -> engine.peers().size());
  }

  /**
   * N11, as {@code kestrel join} takes it: a set's id, the block that announced the set and, if
   * stake is locked, the first slot in which a member could have its stake back. Otherwise it ends
   * in {@code never}, so that one whose end has been cut off is never taken for whole.
   */
  private String checkpointOf(Checkpoint finalized) {
    Header start = requireNonNull(chain.store().blocks().endOfSet(finalized.setId() - 1));
    long endSlot =
        chain
            .stakeRules(finalized.header())
            .map(rules -> rules.lockEnd(finalized.header().slot()))
            .orElse(OperatorCheckpoint.NEVER);
    return new OperatorCheckpoint(finalized.setId(), start.hash(), endSlot).toString();
  }

  private Rehearsed rehearse(Hash hash, byte[] code) {
    Block block = chain.blocks().block(hash);
    if (block == null
        || block.header().number() == 0
        || !chain.store().hasState(block.header().parentHash())) {
      throw RpcError.invalidParams("the state before that block is not kept");
    }
    if (!WasmModule.isValid(code)) {
      throw RpcError.invalidParams("the code is not a valid program");
    }
    UpgradeRehearsal rehearsal = new UpgradeRehearsal(chain, block, code);
    return new Rehearsed(
        rehearsal.witnesses().stream().map(witness -> Hex.encode(witness.encode())).toList(),
        rehearsal.faults(),
        rehearsal.changes(),
        rehearsal.replaces().toString(),
        rehearsal.payers().stream().map(Key::toString).toList(),
        rehearsal.spoiled().stream().map(Key::toString).toList());
  }

  /** Starts again if finality has leapt so far meanwhile that the moment's state is gone. */
  private Status status() {
    while (true) {
      Moment now = loop.ask(this::momentOf);
      Checkpoint finalized = now.consensus().finalized();
      try {
        return statusAt(now, checkpointOf(finalized));
      } catch (StateGone gone) {
        if (chain.store().finalized().equals(finalized.header())) {
          throw gone;
        }
      }
    }
  }

  private Moment momentOf(Engine engine) {
    ConsensusStatus consensus = engine.consensus().status();
    List<PeerSummary> peers = engine.peers();
    return new Moment(
        consensus,
        collector.condition(consensus, peers),
        collector.votes(),
        collector.isSafeToStop(consensus),
        collector.launch(consensus, peers),
        peers.size(),
        collector.isAlarmed(),
        divergences.summary(),
        divergences.conflict(),
        collector.warnings().clockReport(),
        collector.pair());
  }

  private Status statusAt(Moment moment, String checkpoint) {
    ConsensusStatus now = moment.consensus();
    boolean isCaughtUp = chain.isCaughtUp(now);
    Progress progress =
        new Progress(new Summary(now.head()), new Summary(now.finalized().header()));
    return new Status(
        collector.stallSlots(),
        "kestrel",
        moment.condition(),
        moment.condition().advice(),
        moment.participation(),
        moment.isSafeToStop(),
        moment.launch(),
        chain.store().genesis().hash().toString(),
        collector.chainAt(now.finalized().header()),
        isCaughtUp,
        now.expired(),
        isCaughtUp ? progress.head() : null,
        isCaughtUp ? progress.finalized() : null,
        progress,
        now.position().setId(),
        now.position().round(),
        moment.peers(),
        moment.isAlarmed() || moment.conflict() != null,
        moment.divergence(),
        moment.clock(),
        moment.conflict(),
        checkpoint,
        chain.store().blocks().unexecuted().orElse(null),
        moment.pair(),
        now.keys().stream()
            .map(key ->
                new OwnKey(
                    key.key().toString(),
                    key.votesInEarnest()
                        && now.signing()
                        && !collector.hasLostSigner()
                        && !now.diverged()
                        && moment.divergence() == null,
                    key.trusted(),
                    key.contested(),
                    collector.lostSeats().has(key)))
            .toList());
  }
}
