package kestrel.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.metadata.Metadata;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.wire.Justifications;
import kestrel.sandbox.WasmModule;
import kestrel.wallet.StorageItem;
import tools.jackson.databind.JsonNode;

/**
 * What one node proves of the chain, which is believed in nothing else (spec/interfaces/light.md).
 */
record ProvenChain(RunningNode node, Header finalized, ChainParams params, Duration maxAge) {
  /** L2 and L3. */
  static ProvenChain follow(
      RunningNode node, Hash genesisHash, OperatorCheckpoint trusted, Duration maxAge)
      throws InterruptedException {
    JsonNode page = node.ask("tessera_finalityProofs", trusted.setId());
    Header genesis = Header.decode(bytesOf(page.required("genesis")));
    Header start = Header.decode(bytesOf(page.required("start")));
    demand(genesis.hash().equals(genesisHash) && genesis.number() == 0, "it is on another chain");
    if (!start.hash().equals(trusted.block())
        || !(start.announcement() instanceof ValidatorSet set)) {
      throw new OperatorError("it does not show the checkpoint's block");
    }
    boolean isForEver = trusted.endSlot() == OperatorCheckpoint.NEVER;
    demand(
        isForEver || sinceSlot(genesis.params(), trusted.endSlot()).isNegative(),
        "the checkpoint has expired, so get a new one from a source that you trust");

    Checkpoint proven = new Checkpoint(start, trusted.setId(), set);
    while (true) {
      long firstSet = proven.setId();
      for (JsonNode proof : page.required("proofs")) {
        proven = advance(proven, proof, genesisHash);
      }
      if (!page.path("more").asBoolean(false) || proven.setId() == firstSet) {
        break;
      }
      page = node.ask("tessera_finalityProofs", proven.setId());
    }
    ProvenChain chain = new ProvenChain(node, proven.header(), genesis.params(), maxAge);
    chain.requireFresh();
    demand(
        !isForEver || chain.latest().read(StakeRules.KEY).flatMap(StakeRules::of).isEmpty(),
        "this chain holds elections, so its checkpoint must have a last slot");
    return chain;
  }

  /** L3. A node can be slow on purpose, so this is asked again just before an answer is given. */
  void requireFresh() {
    Duration age = sinceSlot(params, finalized.slot());
    demand(
        age.abs().compareTo(maxAge) <= 0,
        "its last final block is " + age.toSeconds() + " s old by this clock");
  }

  /** L5: a block's state was written by its parent's program. */
  ProvenLedger ledgerAt(Header block) throws InterruptedException {
    // A node's oldest state has no parent to ask. With no inherent, no mark is due (X2).
    boolean mayUpgrade = block.number() > 0 && (block.upgrades() || block.inherent() == null);
    Header writer = mayUpgrade ? header(block.parentHash()) : block;
    byte[] code =
        RemoteBlock.proven(node, writer)
            .read(StorageItem.CODE.key())
            .orElseThrow(() -> new OperatorError("the chain has no program"));
    byte[] metadata = ProposedProgram.section(WasmModule.parse(code), "tessera_metadata");
    return new ProvenLedger(RemoteBlock.proven(node, block)::read, Metadata.decode(metadata, 14));
  }

  private RemoteBlock latest() {
    return RemoteBlock.proven(node, finalized);
  }

  /** Steps back through the hashes that each state holds. */
  Header ancestor(long number) throws InterruptedException {
    demand(number > 0 && number <= finalized.number(), "it named a block that is not final");
    Header header = finalized;
    while (header.number() > number) {
      Hash hash =
          RemoteBlock.proven(node, header)
              .read(
                  StorageItem.blockHash(
                      Math.max(number, header.number() - StorageItem.KEPT_BLOCK_HASHES)))
              .map(Hash::fromBytes)
              .orElseThrow(
                  () -> new OperatorError("the program keeps no hashes of earlier blocks"));
      header = header(hash);
    }
    return header;
  }

  private Header header(Hash hash) throws InterruptedException {
    Header header = headerOf(node.ask("chain_getHeader", hash.toString()));
    demand(header.hash().equals(hash), "a header is not the one that was asked for");
    return header;
  }

  int indexOf(Hash transaction, Header block) throws InterruptedException {
    List<Transaction> extrinsics =
        node.ask("chain_getBlock", block.hash().toString())
            .at("/block/extrinsics")
            .valueStream()
            .map(each -> Transaction.decode(Json.bytes(each)))
            .toList();
    ScaleWriter hashes = new ScaleWriter();
    extrinsics.forEach(each -> hashes.hash(each.hash()));
    demand(Hash.of(hashes.toBytes()).equals(block.bodyRoot()), "a body is not its block's");
    int index = extrinsics.stream().map(Transaction::hash).toList().indexOf(transaction);
    demand(index >= 0, "the transaction is not in the block that it named");
    return index;
  }

  private static Checkpoint advance(Checkpoint before, JsonNode proof, Hash genesisHash) {
    Header header = Header.decode(bytesOf(proof.required(0)));
    Justification justification =
        ScaleReader.decode(bytesOf(proof.required(1)), Justification::read);
    demand(
        header.number() > before.header().number()
            && new Justifications.Item(header, justification).follows(before, genesisHash),
        "its proof that block " + header.number() + " is final is false");
    return before.movedTo(header);
  }

  private static Header headerOf(JsonNode said) {
    return Header.decode(
        new ScaleWriter()
            .raw(Json.bytes(said.required("parentHash")))
            .compact(Long.decode(said.required("number").asString()))
            .raw(Json.bytes(said.required("stateRoot")))
            .raw(Json.bytes(said.required("extrinsicsRoot")))
            .list(said.at("/digest/logs").valueStream().map(Json::bytes).toList(), ScaleWriter::raw)
            .toBytes());
  }

  private static Duration sinceSlot(ChainParams params, long slot) {
    return Duration.between(Instant.ofEpochMilli(params.slotStartMillis(0)), Instant.now())
        .minus(Duration.ofMillis(params.slotMillis()).multipliedBy(slot));
  }

  private static byte[] bytesOf(JsonNode text) {
    return Base64.getDecoder().decode(text.asString());
  }

  private static void demand(boolean holds, String otherwise) {
    if (!holds) {
      throw new OperatorError(otherwise);
    }
  }
}
