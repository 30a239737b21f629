package lab.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Signature;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import lab.ledger.Accounts;
import lab.load.Spread;
import lab.network.Client;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Made-up records of four validators, with slots of a second from time 0. */
class JudgingTest {
  private static final String FOUR_VALIDATORS =
      "'chain': {'slot_millis': 1000}, 'groups': {'v': {'count': 4}}";

  @Test
  void aStepThatWasBegunAndNeverEndedVoidsTheRun() {
    History history = history("'crash': {'action': 'kill', 'for': '1 s'}");
    add(history, "'type': 'step', 't': 5000, 'name': 'crash', 'turn': 0, 'phase': 'begin'");
    assertThat(Voiding.reasons(history))
        .singleElement()
        .asString()
        .contains("crash was not taken in full");
    add(history, "'type': 'step', 't': 6000, 'name': 'crash', 'turn': 0, 'phase': 'end'");
    assertThat(Voiding.reasons(history)).isEmpty();
  }

  @Test
  void onlyAsManyHostsMayBeLostAsTheScenarioAllows() {
    History history = history("'record': {'lost_hosts': 1}", 3);
    assertThat(Voiding.reasons(history)).containsExactly("hosts [1, 2] did not record to the end");
    add(history, "'type': 'end', 't': 100000, 'host': 1");
    assertThat(Voiding.reasons(history)).isEmpty();
  }

  @Test
  void theNodesOfALostHostAreExcusedOnlyFromItsLastSample(@TempDir Path record) throws IOException {
    History history = history("'record': {'lost_hosts': 1}", 2);
    add(history, "'type': 'usage', 't': 40000, 'node': 'v-1'");
    add(history, "'type': 'usage', 't': 90000, 'node': 'v-0'");
    LostHosts.of(history).addFaults(record);
    assertThat(new Availability(history).stalls())
        .containsExactly(new Period("stall", 40_000, Long.MAX_VALUE));
  }

  @Test
  void aPowerCutThatNobodyMadeVoidsTheRun() {
    History history = history("'cut': {'action': 'power-cut', 'target': {'name': 'v-1'}}");
    add(history, "'type': 'step', 't': 5000, 'name': 'cut', 'turn': 0, 'phase': 'begin'");
    assertThat(Voiding.reasons(history))
        .singleElement()
        .asString()
        .contains("did not cut the power");
    add(history, "'type': 'exit', 't': 5100, 'node': 'v-1', 'cause': 'power'");
    assertThat(Voiding.reasons(history)).isEmpty();
  }

  @Test
  void aBlockThatCrossesAPartitionVoidsTheRun() {
    History history = history("");
    add(
        history,
        "'type': 'partition', 't': 0, 'name': 'split', 'one_way': false, 'sides': [['v-0', 'v-1'], ['v-2', 'v-3']]");
    Hash block = addBlock(history, 50);
    String head = "'type': 'head', 't': 50100, 'number': 1, 'hash': '" + block + "', 'node': ";
    add(history, head + "'v-0'");
    add(history, head + "'v-1'");
    assertThat(Voiding.reasons(history)).isEmpty();
    add(history, head + "'v-2'");
    assertThat(Voiding.reasons(history))
        .containsExactly("blocks crossed the partition of step split");
  }

  @Test
  void aLostTransactionWaitsForEver() {
    History history = history("");
    String transaction =
        "'type': 'transaction', 'node': 'v-0', 'scored': true, 'sent': 1000, 't': 3000";
    add(history, transaction + ", 'block': '" + Hash.ZERO + "'");
    add(history, transaction);
    JsonNode waits = latency(history).during(List.of(new Period("all", 0, 2_000))).get("latency_s");
    assertThat(waits.get("p50").doubleValue()).isEqualTo(2);
    assertThat(waits.get("p99").doubleValue()).isInfinite();
  }

  @Test
  void aPaymentThatWasGivenUpIsInfiniteButInTheFiguresOfTheAccepted() {
    History history = history("'streams': {'peak': {'gives_up': true}}", 1);
    String payment = "'type': 'transaction', 'node': 'v-0', 'stream': 'peak', 'scored': true, ";
    String block = ", 'block': '" + Hash.ZERO + "'";
    add(history, payment + "'sent': 500, 't': 1500" + block);
    add(history, payment + "'sent': 1000, 't': 3000" + block);
    add(history, payment + "'sent': 1100, 't': 1350, 'refused_at': 1350, 'outcome': 'refused'");
    add(history, payment + "'sent': 1200, 't': 1300, 'refused_at': 1300, 'outcome': 'refused'");
    JsonNode window = latency(history).during(List.of(new Period("all", 0, 2_000)));
    for (JsonNode figures : List.of(window, window.at("/streams/peak"))) {
      assertThat(figures.at("/latency_s/p99").doubleValue()).isInfinite();
      assertThat(figures.at("/accepted_latency_s/p99").doubleValue()).isEqualTo(2);
      assertThat(figures.at("/refusal_s/p99").doubleValue()).isEqualTo(0.25);
      assertThat(figures.get("refused_share").doubleValue()).isEqualTo(0.5);
      assertThat(figures.get("goodput_per_s").doubleValue()).isEqualTo(0.5);
    }

    add(history, "'type': 'unsent', 'stream': 'peak', 'scored': true, 'sent': 1900, 't': 1900");
    JsonNode stream = latency(history).of(history.plan().scenario().streams().getFirst(), 4_000);
    assertThat(stream.at("/accepted_latency_s/max").doubleValue()).isInfinite();
    assertThat(stream.get("goodput_per_s").doubleValue()).isEqualTo(0.5);
  }

  @Test
  void aStreamHasLostWhatWasNextInLineAndOverdue() {
    History history = history("");
    String line = "'type': 'transaction', 't': 0, 'stream': '%s', 'next_in_line': %s, 'sent': %d";
    add(history, line.formatted("racing", true, 1_000));
    add(history, line.formatted("racing", false, 1_000));
    add(history, line.formatted("racing", true, 99_000));
    add(history, line.formatted("everyday", true, 99_000) + ", 'expect': 'finalized'");
    assertThat(Happenings.lost(history, "racing", 100_000)).isOne();
    assertThat(Happenings.lost(history, "everyday", 100_000)).isOne();
  }

  @Test
  void finalityResumesWithABlockMadeAfterTheQuorumReturned() {
    History history = history("");
    add(history, "'type': 'exit', 't': 10000, 'node': 'v-0', 'cause': 'kill'");
    add(history, "'type': 'exit', 't': 11000, 'node': 'v-1', 'cause': 'kill'");
    add(history, "'type': 'start', 't': 20000, 'node': 'v-1'");
    String notice =
        "'type': 'finalized', 'node': 'v-2', 'sent': 0, 'number': 1, 'hash': '%s', 't': ";
    add(history, notice.formatted(addBlock(history, 10)) + 21_000);
    assertThat(latency(history).resumption().max()).isInfinite();
    add(history, notice.formatted(addBlock(history, 23)) + 24_500);
    assertThat(latency(history).resumption()).isEqualTo(new Spread(1, 4.5, 4.5, 4.5));
  }

  @Test
  void aNodeIsBackOnlyWithAHeadAfterItsNextStart() {
    History history = history("");
    add(history, "'type': 'exit', 't': 10000, 'node': 'v-0', 'cause': 'kill'");
    add(history, "'type': 'head', 't': 10002, 'node': 'v-0'");
    add(history, "'type': 'start', 't': 11000, 'node': 'v-0'");
    add(history, "'type': 'head', 't': 14000, 'node': 'v-0'");
    assertThat(Happenings.notFollowing(history, 13_000)).isOne();
    assertThat(Happenings.notFollowing(history, 15_000)).isZero();
  }

  @Test
  void aReorgToAShorterBranchCountsEveryBlockGivenUp() {
    History history = history("");
    List<Header> losing = addBranch(history, 100, 32);
    addHeads(history, 1_000, losing);
    addHeads(history, 2_000, List.of(losing.getFirst()));
    assertThat(deepestReorg(history)).isZero();
    addHeads(history, 3_000, addBranch(history, 200, 5));
    assertThat(deepestReorg(history)).isEqualTo(32);
  }

  @Test
  void aLostChainIsNoReorg() {
    History history = history("");
    addHeads(history, 1_000, addBranch(history, 100, 3));
    add(history, "'type': 'start', 't': 2000, 'node': 'v-0', 'lost': ['chain']");
    addHeads(history, 3_000, addBranch(history, 200, 5));
    assertThat(deepestReorg(history)).isZero();
  }

  @Test
  void aPhaseEndsForEachShareOfTheValidatorsAndNeverForOneThatDidNotTell() {
    History history = history("");
    Hash block = addFinalBlock(history);
    addTimes(history, block, "v-0", "'buildStarted': 50000, 'built': 50020");
    addTimes(history, block, "v-1", "'received': 50100, 'imported': 50150");
    addTimes(history, block, "v-2", "'received': 50120, 'imported': 50700");
    JsonNode phases = new Phases(history).during(new Period("all", 0, 60_000));
    assertThat(phases.at("/imported_s/half/p50").doubleValue()).isEqualTo(0.15);
    assertThat(phases.at("/imported_s/two_thirds/p50").doubleValue()).isEqualTo(0.7);
    assertThat(phases.at("/imported_s/last/p50").doubleValue()).isInfinite();
    assertThat(phases.at("/kestrel/built_s/p50").doubleValue()).isEqualTo(0.02);
    assertThat(phases.at("/last_tenth/never_told").doubleValue()).isEqualTo(1);

    addTimes(history, block, "v-3", "'received': 50900, 'imported': 50950");
    phases = new Phases(history).during(new Period("all", 0, 60_000));
    assertThat(phases.at("/last_tenth/received_late").doubleValue()).isEqualTo(1);
  }

  @Test
  void aRoundRunsFromOneQuorumOfPrecommitsToTheNextAndABlockMayQueueForIt() {
    History history = history("");
    Hash block = addFinalBlock(history);
    for (String node : List.of("v-0", "v-1", "v-2")) {
      addTimes(history, block, node, "'received': 50050, 'imported': 50100");
    }
    addPrecommits(history, 1, history.genesis().id(), 49_900, 50_000, 50_300, 50_400);
    addPrecommits(history, 2, new BlockId(block, 1), 50_600, 50_700, 50_800);
    addPrecommits(history, 3, new BlockId(block, 1), 51_000, 51_100);

    JsonNode rounds = new Phases(history).during(new Period("all", 0, 60_000)).get("rounds");

    assertThat(rounds.get("each").toString())
        .isEqualTo("[{\"round\":2,\"start_s\":50.3,\"length_s\":0.5,\"blocks\":1}]");
    assertThat(rounds.at("/queued_s/p50").doubleValue()).isEqualTo(0.2);
    assertThat(rounds.at("/voting_s/p50").doubleValue()).isEqualTo(0.5);
  }

  @Test
  void aHostIsSlowIfItLosesItsCoresOrTakesLongerForTheSameWork() {
    History history = history("'record': {}", 4);
    addMachine(history, 0, 1_000, 0);
    addMachine(history, 1, 1_000, 5);
    addMachine(history, 2, 1_000, 30);
    addMachine(history, 3, 2_000, 0);
    JsonNode hosts = Machines.hosts(history, new Period("all", 0, 60_000));
    assertThat(hosts.get("slow").toString()).isEqualTo("[2,3]");
    assertThat(hosts.at("/stolen/max").doubleValue()).isEqualTo(0.3);
  }

  @Test
  void aThreadsTimeCountsOnlyBetweenSamplesOfOneProcess() {
    History history = history("");
    String usage = "'type': 'usage', 'node': 'v-0', 't': %d, 'pid': %d, 'threads': {'import': %s}";
    add(history, usage.formatted(5_000, 1, "[9000000, 0]"));
    add(history, usage.formatted(10_000, 1, "[1000000, 500000]"));
    add(history, usage.formatted(20_000, 2, "[9000000, 0]"));
    JsonNode threads = Machines.threads(history, new Period("all", 0, 60_000), Client.KESTREL);
    assertThat(threads.at("/import/running").doubleValue()).isEqualTo(0.2);
    assertThat(threads.at("/import/queued").doubleValue()).isEqualTo(0.1);
  }

  private static Hash addFinalBlock(History history) {
    Hash block = addBlock(history, 50);
    add(
        history,
        "'type': 'finalized', 't': 51000, 'node': 'v-0', 'number': 1, 'hash': '%s'"
            .formatted(block));
    return block;
  }

  private static void addTimes(History history, Hash block, String node, String times) {
    add(
        history,
        "'type': 'times', 't': 51000, 'node': '%s', 'hash': '%s', 'times': {%s}"
            .formatted(node, block, times));
  }

  private static void addPrecommits(History history, long round, BlockId target, long... times) {
    Position position = new Position(Position.first(history.genesis().hash()).setId(), round);
    Ballot ballot = new Ballot(position, VoteKind.PRECOMMIT, target);
    for (int member = 0; member < times.length; member++) {
      Vote vote =
          new Vote(
              ballot,
              Accounts.validators(1, 4).keys().get(member),
              Signature.fromBytes(new byte[Signature.BYTES]));
      add(
          history,
          "'type': 'vote', 't': %d, 'vote': '%s'"
              .formatted(times[member], Hex.encode(vote.encode())));
    }
  }

  private static void addMachine(History history, int host, int probeMicros, int stolenPercent) {
    for (int sample = 0; sample < 2; sample++) {
      String ticks =
          "'programs': 0, 'kernel': 0, 'disk': 0, 'stolen': %d, 'idle': %d"
              .formatted(sample * stolenPercent, sample * (100 - stolenPercent));
      add(
          history,
          "'type': 'machine', 't': %d, 'host': %d, 'probe_micros': %d, 'ticks': {%s}"
              .formatted(5_000 * sample, host, probeMicros, ticks));
    }
  }

  private static long deepestReorg(History history) {
    return Happenings.deepestReorg(history, Client.KESTREL);
  }

  private static List<Header> addBranch(History history, long firstSlot, int blocks) {
    List<Header> branch = new ArrayList<>();
    for (int i = 0; i < blocks; i++) {
      branch.add(addBlock(history, i == 0 ? history.genesis() : branch.getLast(), firstSlot + i));
    }
    return branch;
  }

  private static void addHeads(History history, long fromMillis, List<Header> heads) {
    for (Header head : heads) {
      add(
          history,
          "'type': 'head', 't': %d, 'node': 'v-0', 'hash': '%s'"
              .formatted(fromMillis + head.number(), head.hash()));
    }
  }

  private static History history(String steps) {
    return history("'steps': {" + steps + "}", 1);
  }

  private static History history(String more, int hosts) {
    Plan plan = new Plan(Scenario.of(json(FOUR_VALIDATORS + ", " + more)), 1, hosts);
    ValidatorSet set = new ValidatorSet(Accounts.validators(1, 4).keys());
    History history =
        new History(plan, Header.genesis(ChainParams.preset(0, 1_000), set, Hash.ZERO));
    plan.members()
        .forEach(node -> add(history, "'type': 'start', 't': 0, 'node': '" + node.name() + "'"));
    add(history, "'type': 'end', 't': 100000, 'host': 0");
    return history;
  }

  private static Hash addBlock(History history, long slot) {
    return addBlock(history, history.genesis(), slot).hash();
  }

  private static Header addBlock(History history, Header parent, long slot) {
    Header header =
        new UnsealedHeader(parent.hash(), parent.number() + 1, Hash.ZERO, Hash.ZERO, slot, 0, null)
            .seal(Signature.fromBytes(new byte[Signature.BYTES]));
    add(
        history,
        "'type': 'header', 't': %d, 'header': '%s'"
            .formatted(1_000 * slot, Hex.encode(header.encode())));
    return header;
  }

  private static Latency latency(History history) {
    return new Latency(history, new Availability(history));
  }

  private static void add(History history, String fields) {
    history.add(json(fields));
    history.sort();
  }

  private static JsonNode json(String fields) {
    return Json.parse("{" + fields.replace('\'', '"') + "}");
  }
}
