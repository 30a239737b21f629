package lab.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.conformance.compare.ClientAnswer;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Call;
import kestrel.wallet.StorageItem;
import lab.Dice;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Looks behind the root. A node can compute every root rightly and still answer a read from a stale
 * cache, or write a proof that only it can read.
 */
final class Probes {
  private static final int PROVED_KEYS = 3;
  private static final int PAGE_KEYS = 20;

  /** A sender comes after a length prefix of two bytes, the version and the address's tag. */
  private static final int SENDER_OFFSET = 4;

  private final Targets targets;
  private final Cast cast;
  private final Coverage coverage;
  private final Dice dice;
  private final OddPairs pairs;

  Probes(Targets targets, Cast cast, Coverage coverage, Dice dice) {
    this.targets = targets;
    this.cast = cast;
    this.coverage = coverage;
    this.dice = dice;
    this.pairs = new OddPairs(dice, Call.MAX_KEY_BYTES);
  }

  void sometimes(Built built, int odds) {
    if (dice.oneIn(odds)) {
      state(built.block().header(), built.block());
      witness(built.turn(), built.block());
    }
  }

  /** Looks at any of these blocks, which must all be known. */
  void anyOf(List<Block> blocks) {
    if (!blocks.isEmpty()) {
      state(dice.oneOf(blocks).header(), dice.oneOf(blocks));
    }
  }

  /** Reads, pages and proves the keys that one block touched, at the same block or another. */
  void state(Header at, Block touching) {
    List<byte[]> keys = keysNear(touching);
    JsonNode values = targets.agree(Requests.read(at, keys)).path("values");
    coverage.add("state: keys read", keys.size());
    page(at, keys);
    for (TargetProcess prover : targets.both()) {
      int from = dice.nextInt(keys.size() - PROVED_KEYS);
      List<byte[]> proved = keys.subList(from, from + PROVED_KEYS);
      ObjectNode proving = Requests.at("prove", at).set("keys", Json.hexArray(proved));
      JsonNode proof = targets.ask(prover, proving, new Subject.Whole()).path("proof");
      for (int i = 0; i < PROVED_KEYS; i++) {
        readProof(prover, at, proof, proved.get(i), values.path(from + i));
      }
    }
  }

  /**
   * Each writes a witness that the other executes, with traces. The block may be a rejected one.
   */
  void witness(Turn turn, Block block) {
    Subject subject = new Subject.Imported(turn, block);
    ObjectNode importing = Requests.importing(block.encode()).put("trace", true);
    TargetProcess writer = dice.oneOf(targets.both());
    ClientAnswer result = new ClientAnswer(writer.name(), targets.agree(importing, subject));
    String witness =
        targets.ask(writer, Requests.witness(block.encode()), subject).path("witness").asString();
    ObjectNode executing = Requests.executeWitness(witness).put("trace", true);
    targets.expect(targets.other(writer), executing, new Subject.Whole(), result);
    coverage.count("state: witnesses of " + writer.name() + " executed by the other, with traces");
  }

  private void readProof(
      TargetProcess prover, Header at, JsonNode proof, byte[] key, JsonNode value) {
    ObjectNode request =
        Json.request("read_proof")
            .put("root", at.stateRoot().toString())
            .put("key", Hex.encode(key));
    ClientAnswer expected = new ClientAnswer("the value read", Json.object().set("value", value));
    targets.expect(
        targets.other(prover), request.set("proof", proof), new Subject.Whole(), expected);
    coverage.count(
        "state: proofs of " + (value.isNull() ? "absence" : "a value") + " read by the other");
  }

  private void page(Header at, List<byte[]> keys) {
    byte[] near = dice.oneOf(keys);
    String after =
        dice.oneIn(20)
            ? null
            : Hex.encode(Arrays.copyOf(near, dice.nextInt(near.length / 2, near.length + 2)));
    for (int pages = 0; pages < 2; pages++) {
      JsonNode page =
          targets
              .agree(Requests.at("keys", at).put("after", after).put("count", PAGE_KEYS))
              .path("keys");
      coverage.add("state: keys paged", page.size());
      if (page.isEmpty()) {
        return;
      }
      after = page.get(page.size() - 1).asString();
    }
  }

  private List<byte[]> keysNear(Block block) {
    List<byte[]> keys = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Key mayfly = dice.oneOf(cast.mayflies).key();
      keys.add(dice.nextBoolean() ? StorageItem.account(mayfly) : StorageItem.reapedNonce(mayfly));
      keys.add(StorageItem.userData(dice.oneOf(cast.hoarders).key(), pairs.key()));
      keys.add(dice.oneOf(List.of(StorageItem.values())).key());
      keys.add(StorageItem.account(anySender(block)));
    }
    keys.add(StorageItem.blockHash(Math.max(0, block.header().number() - 1)));
    return keys;
  }

  private Key anySender(Block block) {
    List<Transaction> transactions = block.body().transactions();
    byte[] bytes = transactions.isEmpty() ? new byte[0] : dice.oneOf(transactions).encode();
    int end = SENDER_OFFSET + Key.BYTES;
    return Key.fromBytes(Arrays.copyOfRange(Arrays.copyOf(bytes, end), SENDER_OFFSET, end));
  }
}
