package kestrel.protocol.block;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** All of a header but its seal: what a builder makes and the signer signs. */
public record UnsealedHeader(
    Hash parentHash,
    long number,
    Hash stateRoot,
    Hash bodyRoot,
    long slot,
    int rank,
    List<Challenge> echo,
    @Nullable Draw draw,
    @Nullable ScheduleSeed seed,
    @Nullable Transaction inherent,
    @Nullable ValidatorSet announcement,
    boolean upgrades) {

  /** With no echo, draw or seed. The echo is added at sealing, since execution never reads it. */
  public UnsealedHeader(
      Hash parentHash,
      long number,
      Hash stateRoot,
      Hash bodyRoot,
      long slot,
      int rank,
      @Nullable ValidatorSet announcement) {
    this(parentHash, number, stateRoot, bodyRoot, slot, rank, List.of(), null, null, null, announcement, false);
  }

  /** B7: the lowest of them, if there are more than a header holds. */
  public UnsealedHeader echoing(Collection<Challenge> challenges) {
    List<Challenge> sorted =
        challenges.stream().sorted().distinct().limit(Digest.MAX_ECHOED).toList();
    return new UnsealedHeader(
        parentHash, number, stateRoot, bodyRoot, slot, rank, sorted, draw, seed, inherent, announcement, upgrades);
  }

  /** With the items of a chain that holds elections. */
  public UnsealedHeader with(@Nullable Draw newDraw, @Nullable ScheduleSeed newSeed) {
    return new UnsealedHeader(
        parentHash, number, stateRoot, bodyRoot, slot, rank, echo, newDraw, newSeed, inherent, announcement, upgrades);
  }

  /** With this inherent, and the root that it gives with this body (E6). */
  public UnsealedHeader over(Body body, @Nullable Transaction newInherent) {
    return new UnsealedHeader(
        parentHash, number, stateRoot, body.root(newInherent), slot, rank, echo, draw, seed, newInherent, announcement, upgrades);
  }

  /** With or without the upgrade mark (X2). */
  public UnsealedHeader upgrading(boolean isMarked) {
    return new UnsealedHeader(
        parentHash, number, stateRoot, bodyRoot, slot, rank, echo, draw, seed, inherent, announcement, isMarked);
  }

  /** What the author signs (E8). */
  public byte[] sealMessage() {
    return new ScaleWriter().ascii("tessera/seal").hash(Hash.of(encodeWith(items()))).toBytes();
  }

  public Header seal(Signature seal) {
    List<byte[]> items = items();
    items.add(Digest.sealItem(seal));
    return new Header(this, seal, null, items);
  }

  List<byte[]> items() {
    List<byte[]> items = new ArrayList<>();
    items.add(Digest.slotItem(slot, rank));
    if (!echo.isEmpty()) {
      items.add(Digest.echoItem(echo));
    }
    if (draw != null) {
      items.add(Digest.drawItem(draw));
    }
    if (seed != null) {
      items.add(Digest.seedItem(seed));
    }
    if (inherent != null) {
      items.add(Digest.inherentItem(inherent));
    }
    if (announcement != null) {
      items.add(Digest.announcementItem(announcement));
    }
    if (upgrades) {
      items.add(Digest.upgradeItem());
    }
    return items;
  }

  byte[] encodeWith(List<byte[]> items) {
    ScaleWriter out =
        new ScaleWriter().hash(parentHash).compact(number).hash(stateRoot).hash(bodyRoot);
    return out.list(items, ScaleWriter::raw).toBytes();
  }
}
