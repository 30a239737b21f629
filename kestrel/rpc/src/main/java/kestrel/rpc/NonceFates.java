package kestrel.rpc;

import kestrel.chain.BlockImporter;
import kestrel.chain.NonceIndex;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Header;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;

/** What became of a sender's nonce (R1.2). */
record NonceFates(ChainView view, BlockImporter importer, NonceIndex index) {
  record BlockName(String hash, long number) {
    BlockName(Header block) {
      this(block.hash().toString(), block.number());
    }
  }

  record Unused(String status, BlockName finalized) {}

  record Used(String status, BlockName finalized, String transaction, BlockName block, int index) {}

  void addTo(Methods methods) {
    methods.add("tessera_nonceFate", this::fate);
  }

  private Object fate(Arguments arguments) {
    Key account = arguments.parsed(0, Ss58::account);
    long nonce = arguments.number(1, Long.MAX_VALUE);
    Header finalized = view.caughtUp().finalized();
    long next =
        view.at(finalized.hash(), at -> importer.nonce(at, account).orElseThrow(Errors::noNonce));
    if (Long.compareUnsigned(next, nonce) <= 0) {
      return new Unused("unused", new BlockName(finalized));
    }
    return switch (index.find(account, nonce, finalized)) {
      case NonceIndex.By(Hash transaction, Header block, int place) ->
          new Used(
              "used",
              new BlockName(finalized),
              transaction.toString(),
              new BlockName(block),
              place);
      case NonceIndex.NotYetRead _ -> throw Errors.indexBehind();
      case NonceIndex.Forgotten _ -> throw Errors.useForgotten();
    };
  }
}
