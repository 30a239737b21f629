package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.StoredChain;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Justification;
import kestrel.signer.RoundsLog;
import org.jspecify.annotations.Nullable;

/** A chain database that makes durable only what an effect says it must. */
public final class ChainDisk implements StoredChain {
  record Stored(Header header, @Nullable Body body) {}

  private final Map<Hash, Stored> finalBlocks = new HashMap<>();
  private final List<Header> chain = new ArrayList<>();
  private final Map<Hash, Justification> justifications = new HashMap<>();
  private final Map<Long, Header> setEnds = new HashMap<>();

  private final SequencedMap<Hash, Stored> written = new LinkedHashMap<>();
  private Checkpoint checkpoint;

  public ChainDisk(Header genesis) {
    checkpoint = Checkpoint.genesis(genesis);
    chain.add(genesis);
    finalBlocks.put(genesis.hash(), new Stored(genesis, Body.EMPTY));
  }

  ChainDisk copy() {
    ChainDisk copy = new ChainDisk(chain.getFirst());
    copy.finalBlocks.putAll(finalBlocks);
    copy.chain.addAll(chain.subList(1, chain.size()));
    copy.justifications.putAll(justifications);
    copy.setEnds.putAll(setEnds);

    copy.written.putAll(written);
    copy.checkpoint = checkpoint;
    return copy;
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  FinalityProof finalityProof() {
    Header change = endOfSet(checkpoint.setId() - 1);
    return new FinalityProof(
        change == null ? null : justification(change.hash()),
        justification(checkpoint.header().hash()));
  }

  List<Stored> unfinalized() {
    return written.values().stream()
        .sorted(Comparator.comparingLong(stored -> stored.header.number()))
        .toList();
  }

  public void store(Block block) {
    written.put(block.hash(), new Stored(block.header(), block.body()));
  }

  void store(RoundsLog.SavedBlock block) {
    Header header = block.header();
    if (header.number() >= chain.size() && body(header.hash()) == null) {
      written.put(header.hash(), new Stored(header, block.body()));
    }
  }

  public void finalizeBy(Effect.Finalize effect) {
    if (checkpoint.header().announcement() == null) {
      justifications.remove(checkpoint.header().hash());
    }
    for (Header header : effect.chain()) {
      Body body = requireNonNull(body(header.hash()), "a finalized block was never stored");
      chain.add(header);
      finalBlocks.put(header.hash(), new Stored(header, body));
    }
    checkpoint = effect.checkpoint();
    Header last = checkpoint.header();
    justifications.put(last.hash(), effect.justification());
    if (last.announcement() != null) {
      setEnds.put(effect.signedBySetId(), last);
    }
    written.values().removeIf(stored -> stored.header.number() <= last.number());
  }

  void cutPower() {
    written.clear();
  }

  @Override
  public @Nullable Header header(Hash block) {
    Stored stored = find(block);
    return stored == null ? null : stored.header;
  }

  @Override
  public @Nullable Header finalizedAt(long number) {
    return number < chain.size() ? chain.get((int) number) : null;
  }

  @Override
  public @Nullable Body body(Hash block) {
    Stored stored = find(block);
    return stored == null ? null : stored.body;
  }

  @Override
  public @Nullable Justification justification(Hash block) {
    return justifications.get(block);
  }

  @Override
  public @Nullable Header endOfSet(long setId) {
    return setEnds.get(setId);
  }

  @Override
  public List<byte[]> proveRange(Hash block, byte[] from, byte @Nullable [] until, int maxBytes) {
    return List.of();
  }

  @Override
  public @Nullable Witness witness(Hash block) {
    return null;
  }

  private @Nullable Stored find(Hash block) {
    Stored stored = written.get(block);
    return stored == null ? finalBlocks.get(block) : stored;
  }
}
