package kestrel.protocol.block;

import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** The items that end a header (E4, X9). All but one are a kind, a name and a payload. */
final class Digest {
  private static final byte[] SLOT = new ScaleWriter().u8(6).ascii("TSRA").toBytes();
  private static final byte[] ECHO = new ScaleWriter().u8(6).ascii("TSRC").toBytes();
  private static final byte[] DRAW = new ScaleWriter().u8(6).ascii("TSRD").toBytes();
  private static final byte[] SEED = new ScaleWriter().u8(4).ascii("TSRS").toBytes();
  private static final byte[] INHERENT = new ScaleWriter().u8(4).ascii("TSRT").toBytes();
  private static final byte[] PARAMS = new ScaleWriter().u8(4).ascii("TSRA").toBytes();
  private static final byte[] ANNOUNCEMENT = new ScaleWriter().u8(4).ascii("FRNK").toBytes();
  private static final byte[] SEAL = new ScaleWriter().u8(5).ascii("TSRA").toBytes();
  private static final int UPGRADE = 8;

  static final int MAX_ECHOED = 2 * ValidatorSet.MAX_MEMBERS;

  record Turn(long slot, int rank) {}

  private Digest() {}

  static byte[] slotItem(long slot, int rank) {
    return item(SLOT, new ScaleWriter().u64(slot).u8(rank).toBytes());
  }

  static Turn readSlot(ScaleReader in) {
    return read(
        in, SLOT, "the slot item", item -> new Turn(item.u64Within(48, "a slot"), item.u8()));
  }

  static byte[] echoItem(List<Challenge> echo) {
    return item(ECHO, new ScaleWriter().list(echo, ScaleWriter::put).toBytes());
  }

  /** Empty, with nothing read, if the next item is not an echo. */
  static List<Challenge> readEcho(ScaleReader in) {
    if (!in.startsWith(ECHO)) {
      return List.of();
    }
    List<Challenge> echo =
        read(in, ECHO, "an echo", item -> item.list(MAX_ECHOED, Challenge::read));
    if (echo.isEmpty() || !echo.equals(echo.stream().sorted().distinct().toList())) {
      throw new DecodeException("an echo must list challenges in strictly ascending order");
    }
    return echo;
  }

  static byte[] drawItem(Draw draw) {
    return item(DRAW, draw.encode());
  }

  static @Nullable Draw readDrawIfNext(ScaleReader in) {
    return in.startsWith(DRAW) ? read(in, DRAW, "a draw", Draw::read) : null;
  }

  static byte[] seedItem(ScheduleSeed seed) {
    return item(SEED, seed.encode());
  }

  static @Nullable ScheduleSeed readSeedIfNext(ScaleReader in) {
    return in.startsWith(SEED) ? read(in, SEED, "a seed", ScheduleSeed::read) : null;
  }

  static byte[] inherentItem(Transaction inherent) {
    return new ScaleWriter().raw(INHERENT).put(inherent).toBytes();
  }

  static @Nullable Transaction readInherentIfNext(ScaleReader in) {
    if (!in.startsWith(INHERENT)) {
      return null;
    }
    in.skip(INHERENT.length);
    return Transaction.readInherent(in);
  }

  static byte[] upgradeItem() {
    return new byte[] {UPGRADE};
  }

  /** Says whether it was next. */
  static boolean readUpgradeIfNext(ScaleReader in) {
    boolean isNext = in.startsWith(upgradeItem());
    in.skip(isNext ? 1 : 0);
    return isNext;
  }

  static byte[] paramsItem(ChainParams params) {
    return item(PARAMS, params.encode());
  }

  static ChainParams readParams(ScaleReader in) {
    return read(in, PARAMS, "the parameters", ChainParams::read);
  }

  static byte[] sealItem(Signature seal) {
    return item(SEAL, seal.toBytes());
  }

  static Signature readSeal(ScaleReader in) {
    return read(in, SEAL, "the seal", ScaleReader::signature);
  }

  static byte[] announcementItem(ValidatorSet set) {
    ScaleWriter payload =
        new ScaleWriter().u8(1).list(set.members(), (out, key) -> out.key(key).u64(1));
    return item(ANNOUNCEMENT, payload.u32(0).toBytes());
  }

  static ValidatorSet readAnnouncement(ScaleReader in) {
    return read(in, ANNOUNCEMENT, "an announcement", Digest::readSet);
  }

  static @Nullable ValidatorSet readAnnouncementIfNext(ScaleReader in) {
    return in.startsWith(ANNOUNCEMENT) ? readAnnouncement(in) : null;
  }

  private static ValidatorSet readSet(ScaleReader in) {
    in.expect(new byte[] {1}, "a scheduled change");
    List<Key> members = in.list(ValidatorSet.MAX_MEMBERS, Digest::readMember);
    in.expect(new byte[4], "a delay of 0");
    return new ValidatorSet(members);
  }

  private static Key readMember(ScaleReader in) {
    Key key = in.key();
    if (in.u64() != 1) {
      throw new DecodeException("expected a weight of 1");
    }
    return key;
  }

  /** D3.1: passes over an item of any kind. Those of kinds 4 to 6 have a name of four bytes. */
  static void skipItem(ScaleReader in) {
    int kind = in.u8();
    if (kind != UPGRADE) {
      in.skip(kind >= 4 && kind <= 6 ? 4 : 0);
      in.skip(in.looseCompact());
    }
  }

  private static byte[] item(byte[] prefix, byte[] payload) {
    return new ScaleWriter().raw(prefix).bytes(payload).toBytes();
  }

  private static <T> T read(
      ScaleReader in, byte[] prefix, String what, Function<ScaleReader, T> payload) {
    in.expect(prefix, what);
    return ScaleReader.decode(in.bytes(), payload);
  }
}
