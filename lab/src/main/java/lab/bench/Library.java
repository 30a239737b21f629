package lab.bench;

import static java.util.Objects.requireNonNull;
import static kestrel.store.api.StoreOptions.MIN_HISTORY_BLOCKS;
import static kestrel.store.blocks.BlockStore.JUSTIFIED_SPAN;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** Answers requests (N10) from the lab's blocks, as a node with the default settings would. */
final class Library {
  private static final long MAX_ANSWER_BYTES = 6 << 20;

  private final Committee committee;
  private final List<Shelf> shelves;

  /** Kept decoded, so that the lab's disk is no part of a block's time. */
  private volatile @Nullable Block latest;

  Library(Committee committee, List<Shelf> shelves) {
    this.committee = committee;
    this.shelves = shelves;
  }

  /** Reads the block that is about to be announced. */
  Block prepare(Header header) {
    Block block = block(header.hash());
    latest = block;
    return block;
  }

  /** It stops at genesis. */
  Header ancestor(Header block, int generations) {
    Header header = block;
    for (int i = 0; i < generations && header != null; i++) {
      header = header(header.parentHash());
    }
    return header == null ? committee.genesis() : header;
  }

  Message answer(Request request, Status own) {
    return switch (request) {
      case GetBlocks get -> blocks(get, own);
      case GetMissing get when header(get.block()) != null -> {
        var body = block(get.block()).body().transactions();
        yield new Missing(get.id(), get.indices().stream().map(body::get).toList());
      }
      case GetJustifications get when own.finalized().number() > 0 -> {
        Header target = requireNonNull(header(own.finalized().hash()));
        yield new Justifications(
            get.id(), List.of(new Justifications.Item(target, committee.justify(target.id()))));
      }
      default -> request.emptyAnswer();
    };
  }

  private Blocks blocks(GetBlocks get, Status own) {
    List<Header> run =
        switch (get.start()) {
          case GetBlocks.DownFrom(Hash top) -> downFrom(top, 0);
          case GetBlocks.UpFrom(long number) -> downFrom(own.head().hash(), number).reversed();
        };
    List<Blocks.Item> items = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < Math.min(run.size(), get.count()) && bytes < MAX_ANSWER_BYTES; i++) {
      Header header = run.get(i);
      var body = get.bodies() ? block(header.hash()).body() : null;
      boolean isKept = keepsJustification(header.number(), own.finalized().number());
      items.add(new Blocks.Item(header, body, isKept ? committee.justify(header.id()) : null));
      bytes += body == null ? 0 : body.encodedLength();
    }
    return new Blocks(get.id(), items);
  }

  /** F11. */
  private static boolean keepsJustification(long number, long finalized) {
    boolean isFirstInSpan = number == 1 || number % JUSTIFIED_SPAN == 0;
    return number <= finalized && (isFirstInSpan || finalized - number <= MIN_HISTORY_BLOCKS);
  }

  private List<Header> downFrom(Hash top, long lowest) {
    List<Header> run = new ArrayList<>();
    for (Header next = header(top);
        next != null && next.number() >= lowest;
        next = header(next.parentHash())) {
      run.add(next);
    }
    return run;
  }

  boolean has(Hash block) {
    return shelfOf(block) != null;
  }

  private @Nullable Header header(Hash hash) {
    Shelf shelf = shelfOf(hash);
    return shelf == null ? null : shelf.header(hash);
  }

  Block block(Hash hash) {
    Block ready = latest;
    return ready != null && ready.hash().equals(hash)
        ? ready
        : requireNonNull(shelfOf(hash)).block(hash);
  }

  private @Nullable Shelf shelfOf(Hash hash) {
    return shelves.stream().filter(shelf -> shelf.header(hash) != null).findAny().orElse(null);
  }
}
