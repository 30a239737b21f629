package lab.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Signature;
import kestrel.crypto.SignatureScheme;
import kestrel.crypto.Sr25519;
import kestrel.execution.Receipt;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.trie.KeyValue;
import kestrel.wallet.StorageItem;
import lab.Dice;
import lab.ledger.OddSigners;
import lab.ledger.Program;
import lab.ledger.Sender;
import lab.wasm.Mutations;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The episode that tests tries, signatures, decoders and proof readers with no block around them.
 */
record PrimitiveChecks(Stage stage) {
  private static final int ROUNDS = 40;
  private static final int MAX_KEY_BYTES = 512;

  void play(Branch branch) {
    byte[] key = StorageItem.account(stage.traffic.user().key());
    ObjectNode proving =
        Requests.at("prove", branch.head()).set("keys", Json.hexArray(List.of(key)));
    JsonNode proof =
        stage.targets.ask(stage.targets.first(), proving, new Subject.Whole()).path("proof");
    // In a fixed order, whatever the target's, so that the run stays the same.
    List<byte[]> entries =
        proof.valueStream().map(Json::bytes).sorted(Arrays::compareUnsigned).toList();
    eventPages();
    for (int i = 0; i < ROUNDS; i++) {
      trieRoot();
      signature();
      ecdsaSignature();
      header(stage.dice.nextBoolean() ? branch.head() : stage.chain.genesis());
      compact();
      damagedProof(entries, branch.head().stateRoot(), key);
    }
  }

  /**
   * No block of the full preset has two pages of events, so end is called with receipts made up.
   */
  private void eventPages() {
    byte[] note = new ScaleWriter().key(stage.traffic.user().key()).u64(9).u64(0).u32(9).toBytes();
    ScaleWriter events = new ScaleWriter().u8(0);
    for (int i = 0; i < 48; i++) {
      events.u8(82).u8(1).u8(2).raw(stage.dice.bytes(80));
    }
    Receipt receipt = new Receipt(note, Receipt.Outcome.SUCCEEDED, events.toBytes(), 1, 1);
    ScaleWriter input = new ScaleWriter().hash(Hash.ZERO).hash(Hash.ZERO).u32(1);
    input.u64(1).key(stage.traffic.user().key()).u64(1);
    input.list(Collections.nCopies(stage.dice.nextInt(1000, 1080), receipt), ScaleWriter::put);
    // An earlier block left more pages than this one needs.
    KeyValue pages =
        new KeyValue(StorageItem.EVENT_PAGES.key(), new ScaleWriter().u32(3).toBytes());
    ObjectNode request =
        Json.request("call")
            .put("code", Hex.encode(Program.CURRENT.code()))
            .put("entry", "Tessera_end")
            .put("input", Hex.encode(input.toBytes()))
            .put("fuel", stage.chain.genesis().params().endFuel() * 2)
            .set("pairs", Requests.pairs(List.of(pages)));
    for (JsonNode write : stage.targets.agree(request).path("writes")) {
      if (Arrays.equals(Json.bytes(write.path(0)), pages.key())) {
        stage.coverage.count("primitives: further pages of events, " + write.path(1).asString());
      }
    }
  }

  private void trieRoot() {
    OddPairs odd = new OddPairs(stage.dice, MAX_KEY_BYTES);
    Map<byte[], KeyValue> distinct = new TreeMap<>(Arrays::compareUnsigned);
    for (int left = stage.dice.nextInt(1 << stage.dice.nextInt(7)); left > 0; left--) {
      byte[] key = odd.key();
      distinct.put(key, new KeyValue(key, odd.value()));
    }
    List<KeyValue> pairs = new ArrayList<>(distinct.values());
    Collections.shuffle(pairs, stage.dice);
    Subject.Parts<KeyValue> subject =
        new Subject.Parts<>(
            pairs, kept -> Json.request("trie_root").set("pairs", Requests.pairs(kept)));
    stage.targets.agree(subject.request().apply(pairs), subject);
    stage.coverage.count("primitives: trie roots");
  }

  private void signature() {
    Dice dice = stage.dice;
    Sender sender =
        dice.oneOf(
            dice.oneOf(
                List.of(stage.cast.hoarders, stage.cast.oddSigners, stage.cast.sr25519Signers)));
    boolean isSr25519 = (sender.scheme() == SignatureScheme.SR25519) != dice.oneIn(10);
    byte[] message = dice.bytes(dice.nextInt(200));
    Signature signature = Signature.fromBytes(sender.signer().apply(message));
    byte[] signed = (dice.oneIn(6) ? OddSigners.unreduced(signature) : signature).toBytes();
    if (isSr25519 && dice.oneIn(5)) {
      signed[Signature.BYTES - 1] ^= (byte) Sr25519.MARKER;
    }
    countValidity(
        isSr25519 ? "sr25519 signatures" : "signatures",
        verifying(sender, message, signed).put("sr25519", isSr25519));
  }

  private void ecdsaSignature() {
    Sender sender = stage.dice.oneOf(stage.cast.ecdsaSigners);
    byte[] message = stage.dice.bytes(stage.dice.nextInt(200));
    byte[] signature = sender.signer().apply(message);
    byte[] signed = stage.dice.oneIn(2) ? EcdsaSigner.oddForm(signature, stage.dice) : signature;
    countValidity("ECDSA signatures", verifying(sender, message, signed).put("ecdsa", true));
  }

  private ObjectNode verifying(Sender sender, byte[] message, byte[] signed) {
    return Json.request("verify")
        .put("key", Hex.encode(atTimesDamaged(sender.key().toBytes())))
        .put("message", Hex.encode(atTimesDamaged(message)))
        .put("signature", Hex.encode(atTimesDamaged(signed)));
  }

  private void header(Header header) {
    decode("header", Mutations.damaged(header.encode(), stage.dice));
  }

  private void compact() {
    long value = (1L << stage.dice.oneOf(6, 14, 30, 31)) - stage.dice.nextInt(2);
    decode("compact", Mutations.damaged(new ScaleWriter().compact(value).toBytes(), stage.dice));
  }

  private void decode(String type, byte[] bytes) {
    countValidity(
        "damaged " + type + "s",
        Json.request("decode").put("type", type).put("bytes", Hex.encode(bytes)));
  }

  /** Damage to the top node moves the root with it, so that the reader must judge the node (T5). */
  private void damagedProof(List<byte[]> entries, Hash root, byte[] key) {
    Dice dice = new Dice(stage.dice.nextLong(), "proof", 0);
    List<byte[]> damaged = new ArrayList<>(entries);
    int index = dice.nextInt(entries.size());
    damaged.set(index, Mutations.damaged(entries.get(index), dice));
    Hash top = dice.nextBoolean() ? root : Hash.of(damaged.get(index));
    ObjectNode request =
        Json.request("read_proof").put("root", top.toString()).put("key", Hex.encode(key));
    JsonNode answer =
        stage.targets.agree(request.set("proof", Json.hexArray(damaged)), new Subject.Whole());
    stage.coverage.count(
        "primitives: damaged proofs, " + (answer.has("error") ? "refused" : "read"));
  }

  private byte[] atTimesDamaged(byte[] bytes) {
    return stage.dice.oneIn(8) ? Mutations.damaged(bytes, stage.dice) : bytes;
  }

  private void countValidity(String what, JsonNode request) {
    boolean valid = stage.targets.agree(request).path("valid").asBoolean();
    stage.coverage.count("primitives: " + what + (valid ? ", valid" : ", invalid"));
  }
}
