package kestrel.rpc;

import java.util.function.LongSupplier;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Justification;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.store.api.PrunedState;
import kestrel.store.api.TransactionSearch;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/** Hashes, headers, blocks and justifications (R1). */
record BlockMethods(
    ChainView view, EncodedResults results, EventReader events, LongSupplier presentSlot) {
  record Found(long searchedFrom, long searchedTo, @Nullable Inclusion found) {}

  record Inclusion(String block, long number, int index) {}

  record Searched(long searchedFrom, long searchedTo, @Nullable RawValue receipt) {}

  void addTo(Methods methods) {
    methods.add("chain_getBlockHash", this::blockHash);
    methods.add("chain_getHead", this::blockHash);
    methods.add("chain_getFinalizedHead", _ -> view.caughtUp().finalized().hash().toString());
    methods.add("chain_getHeader", this::header);
    methods.add("chain_getBlock", this::block);
    methods.add("tessera_justification", this::justification);
    methods.add("tessera_findTransaction", this::findTransaction);
    methods.add("tessera_receipt", this::receipt);
  }

  private @Nullable String blockHash(Arguments arguments) {
    if (!arguments.has(0)) {
      return view.caughtUp().head().hash().toString();
    }
    long number = arguments.number(0, Long.MAX_VALUE);
    if (view.hashAt(number) instanceof Hash hash) {
      return hash.toString();
    }
    Header head = view.standing().head();
    if (number - head.number() <= presentSlot.getAsLong() - head.slot()) {
      arguments.waitBriefly();
    }
    return notYet();
  }

  private @Nullable String notYet() {
    view.requireKeepingUp(presentSlot.getAsLong());
    return null;
  }

  private Object header(Arguments arguments) {
    Hash at = arguments.optionalHash(0);
    Header header =
        view.recent(at) instanceof RecentBlocks.Kept kept ? kept.block().header() : view.header(at);
    return JsonShapes.header(header);
  }

  private Object block(Arguments arguments) {
    Hash at = arguments.optionalHash(0);
    if (view.recent(at) instanceof RecentBlocks.Kept kept) {
      return results.block(kept.block().hash(), kept::block);
    }
    return view.at(
        at == null ? null : view.header(at).hash(),
        header -> results.block(header.hash(), () -> read(header)));
  }

  /** A block's body never goes before its state. */
  private Block read(Header header) {
    Block block = view.store().blocks().block(header.hash());
    if (block == null) {
      throw new PrunedState(header.hash());
    }
    return block;
  }

  /** Finding nothing means little without the range, since old blocks are forgotten. */
  private Found findTransaction(Arguments arguments) {
    Hash hash = arguments.parsed(0, Hash::fromHex);
    long finalized = view.caughtUp().finalized().number();
    TransactionSearch search = view.store().findTransaction(hash);
    // The store hears of a new F before clients do.
    long last = Math.min(search.last(), view.standing().finalized().number());
    TransactionSearch.Place place = search.place();
    if (place == null || place.number() > last) {
      if (last < finalized) {
        throw Errors.indexBehind();
      }
      return new Found(search.first(), last, null);
    }
    String block = view.finalizedHeader(place.number()).hash().toString();
    return new Found(search.first(), last, new Inclusion(block, place.number(), place.index()));
  }

  private Searched receipt(Arguments arguments) {
    Found search = findTransaction(arguments);
    return new Searched(
        search.searchedFrom,
        search.searchedTo,
        search.found instanceof Inclusion(_, long number, int index)
            ? events.receipt(view.finalizedHeader(number), index).field()
            : null);
  }

  /** A finalized block may have had one that is no longer kept (F11), and null would deny that. */
  private @Nullable String justification(Arguments arguments) {
    long finalizedNumber = view.standing().finalized().number();
    Header header = view.header(arguments.parsed(0, Hash::fromHex));
    if (header.number() > finalizedNumber) {
      return notYet();
    }
    if (header.number() == 0) {
      return null;
    }
    Justification justification = view.store().blocks().justification(header.hash());
    if (justification == null) {
      throw Errors.justificationPruned();
    }
    return Hex.encode(justification.encode());
  }
}
