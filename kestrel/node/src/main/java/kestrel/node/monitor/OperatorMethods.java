package kestrel.node.monitor;

import static java.util.Objects.requireNonNull;

import java.util.List;
import kestrel.chain.Blockchain;
import kestrel.chain.UpgradeRehearsal;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.node.loop.EventLoop;
import kestrel.node.service.DiskService;
import kestrel.node.service.Divergence;
import kestrel.node.service.DivergenceService;
import kestrel.node.service.ShadowRecord;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Checkpoint;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import kestrel.sandbox.WasmModule;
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
      String client,
      Condition condition,
      String advice,
      Participation.Report participation,
      boolean caughtUp,
      Summary head,
      Summary finalized,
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

  record Summary(String hash, long number, String stateRoot) {
    Summary(Header header) {
      this(header.hash().toString(), header.number(), header.stateRoot().toString());
    }
  }

  record OwnKey(String key, boolean voting, boolean trusted, boolean contested) {}

  record Rehearsed(List<String> witnesses, List<String> faults, List<String> changes) {}

  public void addTo(Methods methods) {
    methods.add("tessera_status", _ -> status());
    methods.add("tessera_finality", _ -> collector.finality());
    methods.add("tessera_shadow", _ -> shadow.summary());
    methods.addForOperator(
        "tessera_signingHistory", _ -> JsonMapper.shared().readTree(disk.history().toJson()));
    methods.addForOperator(
        "tessera_rehearse",
        arguments -> rehearse(arguments.parsed(0, Hash::fromHex), arguments.bytes(1)));
    methods.add(
        "tessera_blockTimes", arguments -> chain.times().of(arguments.parsed(0, Hash::fromHex)));
  }

  public int peers() {
    return loop.ask(engine -> engine.peers().size());
  }

  /**
   * N11, as {@code kestrel join} takes it: a set's id, the block that announced the set and, if
   * stake is locked, the first slot in which a member could have its stake back.
   */
  private String checkpointOf(Checkpoint finalized) {
    Header start = requireNonNull(chain.store().blocks().endOfSet(finalized.setId() - 1));
    String expiry =
        chain
            .stakeRules(finalized.header())
            .map(rules -> ":" + rules.lockEnd(finalized.header().slot()))
            .orElse("");
    return finalized.setId() + ":" + start.hash() + expiry;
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
        rehearsal.changes());
  }

  private Status status() {
    ConsensusStatus now = loop.ask(engine -> engine.consensus().status());
    Divergence.Summary divergence = divergences.summary();
    Condition condition = collector.condition();
    return new Status(
        "kestrel",
        condition,
        condition.advice(),
        collector.participation().report(),
        chain.isCaughtUp(now),
        new Summary(now.head()),
        new Summary(now.finalized().header()),
        now.position().setId(),
        now.position().round(),
        peers(),
        collector.isAlarmed() || divergences.conflict() != null,
        divergence,
        collector.warnings().clockReport(),
        divergences.conflict(),
        checkpointOf(now.finalized()),
        chain.store().blocks().unexecuted().orElse(null),
        collector.pair(),
        now.keys().stream()
            .map(key ->
                new OwnKey(
                    key.key().toString(),
                    key.voting() && now.signing() && divergence == null,
                    key.trusted(),
                    key.contested()))
            .toList());
  }
}
