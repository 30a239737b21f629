package kestrel.protocol.block;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * A sealed header (E4), or the genesis header (X9), which has parameters and no seal. One from a
 * peer may also be {@linkplain #isMalformed malformed}.
 */
public final class Header implements Encodable {
  /** As F3's {@code REACH_BYTES}, which is more than any one header. */
  private static final int MAX_OUTLINE_BYTES = 131_072;

  private final UnsealedHeader fields;
  private final @Nullable Signature seal;
  private final @Nullable ChainParams params;
  private final List<byte[]> digest;
  private final byte[] encoded;
  private final Hash hash;

  /**
   * It costs a hash, and a node that is catching up asks it of thousands of headers at each step.
   */
  private @Nullable Boolean hasEmptyBody;

  Header(
      UnsealedHeader fields,
      @Nullable Signature seal,
      @Nullable ChainParams params,
      List<byte[]> digest) {
    this.fields = fields;
    this.seal = seal;
    this.params = params;
    this.digest = List.copyOf(digest);
    this.encoded = fields.encodeWith(digest);
    this.hash = Hash.of(encoded);
  }

  private Header(UnsealedHeader outline, byte[] malformed) {
    this.fields = outline;
    this.seal = null;
    this.params = null;
    this.digest = List.of();
    this.encoded = malformed;
    this.hash = Hash.of(malformed);
  }

  public static Header genesis(ChainParams params, ValidatorSet validators, Hash stateRoot) {
    return new Header(
        new UnsealedHeader(Hash.ZERO, 0, stateRoot, Body.EMPTY.root(), 0, 0, validators),
        null,
        params,
        List.of(Digest.paramsItem(params), Digest.announcementItem(validators)));
  }

  public static Header decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Header::read);
  }

  public static Header read(ScaleReader in) {
    Hash parentHash = in.hash();
    long number = in.compact();
    Hash stateRoot = in.hash();
    Hash bodyRoot = in.hash();
    long items = in.compact();
    if (number == 0) {
      if (items != 2 || !parentHash.equals(Hash.ZERO) || !bodyRoot.equals(Body.EMPTY.root())) {
        throw new DecodeException("a header of number 0 is not a genesis header");
      }
      return genesis(Digest.readParams(in), Digest.readAnnouncement(in), stateRoot);
    }
    Digest.Turn turn = Digest.readSlot(in);
    Header header =
        new UnsealedHeader(
                parentHash,
                number,
                stateRoot,
                bodyRoot,
                turn.slot(),
                turn.rank(),
                Digest.readEcho(in),
                Digest.readDrawIfNext(in),
                Digest.readSeedIfNext(in),
                Digest.readInherentIfNext(in),
                Digest.readAnnouncementIfNext(in),
                Digest.readUpgradeIfNext(in))
            .seal(Digest.readSeal(in));
    if (header.digest.size() != items) {
      throw new DecodeException("this digest cannot have " + items + " items");
    }
    return header;
  }

  /** D3.1: also reads a malformed header, which a quorum of another client may have finalized. */
  public static Header readLoosely(ScaleReader in) {
    int start = in.position();
    UnsealedHeader outline =
        new UnsealedHeader(in.hash(), in.looseCompact(), in.hash(), in.hash(), 0, 0, null);
    for (long items = in.looseCompact(); items > 0; items--) {
      Digest.skipItem(in);
      if (in.position() - start > MAX_OUTLINE_BYTES) {
        throw new DecodeException("a header is too long");
      }
    }
    byte[] bytes = in.since(start);
    try {
      return decode(bytes);
    } catch (DecodeException e) {
      if (outline.number() == 0) {
        throw e;
      }
      return new Header(outline, bytes);
    }
  }

  /** D3.1: it has its hash, parent, number and roots, but no digest, and never passes (B3). */
  public boolean isMalformed() {
    return digest.isEmpty();
  }

  @Override
  public void write(ScaleWriter out) {
    out.raw(encoded);
  }

  @Override
  public byte[] encode() {
    return encoded;
  }

  /** In bytes, as encoded. */
  public int size() {
    return encoded.length;
  }

  public Hash hash() {
    return hash;
  }

  public BlockId id() {
    return new BlockId(hash, number());
  }

  /** As this header says. Genesis gives itself a parent numbered 0. */
  public BlockId parentId() {
    return new BlockId(parentHash(), Math.max(number() - 1, 0));
  }

  public Hash parentHash() {
    return fields.parentHash();
  }

  public long number() {
    return fields.number();
  }

  public Hash stateRoot() {
    return fields.stateRoot();
  }

  public Hash bodyRoot() {
    return fields.bodyRoot();
  }

  public long slot() {
    return fields.slot();
  }

  public int rank() {
    return fields.rank();
  }

  /** The challenges that this block shows itself to be newer than (S2). */
  public List<Challenge> echo() {
    return fields.echo();
  }

  public @Nullable Draw draw() {
    return fields.draw();
  }

  public @Nullable ScheduleSeed seed() {
    return fields.seed();
  }

  /** The extrinsic that follows the body's transactions (E6). */
  public @Nullable Transaction inherent() {
    return fields.inherent();
  }

  /** Whether its root says that the block has no transactions. */
  public boolean hasEmptyBody() {
    Boolean known = hasEmptyBody;
    if (known == null) {
      known = Body.EMPTY.root(inherent()).equals(bodyRoot());
      hasEmptyBody = known;
    }
    return known;
  }

  /** Whether it has a seed that names this genesis. */
  public boolean names(Hash genesisHash) {
    ScheduleSeed seed = fields.seed();
    return seed != null && seed.genesisHash().equals(genesisHash);
  }

  /** The next set, if this is a change block. Genesis is one. */
  public @Nullable ValidatorSet announcement() {
    return fields.announcement();
  }

  /** Whether it says that its children run other code than it does (X2). */
  public boolean upgrades() {
    return fields.upgrades();
  }

  public UnsealedHeader unsealed() {
    return fields;
  }

  /** Each digest item, encoded. */
  public List<byte[]> digest() {
    return digest;
  }

  public boolean isSealedBy(Key author) {
    return seal != null && author.verifies(fields.sealMessage(), seal);
  }

  /** The chain's parameters. Only the genesis header has them. */
  public ChainParams params() {
    if (params == null) {
      throw new IllegalStateException(this + " is not a genesis header");
    }
    return params;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Header header && hash.equals(header.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return id().toString();
  }
}
