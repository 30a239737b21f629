package kestrel.engine.api;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.StateNodes;
import kestrel.protocol.wire.WitnessAnswer;
import org.jspecify.annotations.Nullable;

/**
 * A peer's request, with all that consensus knew about it, so that any thread can answer (N10).
 *
 * @param unfinalized the headers above F that GetBlocks asks for, in its order
 */
public record PeerQuery(Request request, Checkpoint finalized, List<Header> unfinalized) {
  /** Well below N10's 8 MiB, because an answer stays in memory until the peer has read it. */
  private static final int ANSWER_BYTES = 2 << 20;

  /** One justification is given for so many blocks, since each may be as long as 200 headers. */
  private static final int BLOCKS_PER_JUSTIFICATION = 32;

  public Answer answerFrom(StoredChain chain) {
    return switch (request) {
      case GetBlocks get -> new Blocks(get.id(), blocks(get, chain));
      case GetMissing get -> missing(get, chain.body(get.block()));
      case GetJustifications get -> new Justifications(get.id(), justifications(get, chain));
      case GetState(long id, Hash block, byte[] from, byte[] until, long maxBytes) ->
          new StateNodes(
              id, chain.proveRange(block, from, until, (int) Math.min(maxBytes, ANSWER_BYTES)));
      case GetWitness(long id, Hash block) -> new WitnessAnswer(id, chain.witness(block));
    };
  }

  private List<Blocks.Item> blocks(GetBlocks get, StoredChain chain) {
    Page<Blocks.Item> page = new Page<>(get.count());
    Header previous = null;
    long justifiedSpan = -1;
    while (page.hasRoom()) {
      Header header =
          switch (get.start()) {
            case GetBlocks.UpFrom(long number) -> onHeadChain(number + page.items.size(), chain);
            case GetBlocks.DownFrom(Hash hash) ->
                page.items.size() < unfinalized.size()
                    ? unfinalized.get(page.items.size())
                    : chain.header(previous == null ? hash : previous.parentHash());
          };
      if (header == null) {
        break;
      }
      Body body = get.bodies() ? chain.body(header.hash()) : null;
      long span = header.number() / BLOCKS_PER_JUSTIFICATION;
      boolean isDue = span != justifiedSpan || header.announcement() != null;
      Justification justification = isDue ? chain.justification(header.hash()) : null;
      justifiedSpan = justification == null ? justifiedSpan : span;
      page.offer(new Blocks.Item(header, body, justification));
      previous = header;
    }
    return page.items;
  }

  private @Nullable Header onHeadChain(long number, StoredChain chain) {
    if (number <= finalized.header().number()) {
      return chain.finalizedAt(number);
    }
    long index = unfinalized.isEmpty() ? 0 : number - unfinalized.getFirst().number();
    return index < unfinalized.size() ? unfinalized.get((int) index) : null;
  }

  private static Missing missing(GetMissing get, @Nullable Body body) {
    if (body == null || get.indices().isEmpty() || get.indices().getLast() >= body.size()) {
      return get.emptyAnswer();
    }
    return new Missing(get.id(), get.indices().stream().map(body.transactions()::get).toList());
  }

  private List<Justifications.Item> justifications(GetJustifications get, StoredChain chain) {
    Page<Justifications.Item> page = new Page<>(Justifications.MAX_COUNT);
    for (long setId = get.setId(); setId <= finalized.setId() && page.hasRoom(); setId++) {
      Justifications.Item last = lastOfSet(setId, chain);
      if (last == null) {
        break;
      }
      page.offer(last);
    }
    return page.items;
  }

  private Justifications.@Nullable Item lastOfSet(long setId, StoredChain chain) {
    if (chain.divergenceIn(setId) instanceof Justifications.Item proof) {
      return proof;
    }
    Header target = setId < finalized.setId() ? chain.endOfSet(setId) : finalizedByCurrentSet();
    return target != null && chain.justification(target.hash()) instanceof Justification held
        ? new Justifications.Item(target, held)
        : null;
  }

  private @Nullable Header finalizedByCurrentSet() {
    return finalized.header().announcement() == null ? finalized.header() : null;
  }

  /** An answer's items: always the first, and then as many as fit. */
  private static final class Page<T extends Encodable> {
    final List<T> items = new ArrayList<>();
    private final int maxCount;
    private long bytes;

    Page(int maxCount) {
      this.maxCount = maxCount;
    }

    boolean hasRoom() {
      return items.size() < maxCount && bytes <= ANSWER_BYTES;
    }

    void offer(T item) {
      bytes += item.encode().length;
      if (items.isEmpty() || bytes <= ANSWER_BYTES) {
        items.add(item);
      }
    }
  }
}
