package kestrel.codec;

import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;

/** The items that end a header (E4, X9). Each is a kind, an engine name and a payload. */
final class Digest {
  private static final byte[] SLOT = new Writer().u8(6).ascii("TSRA").toBytes();
  private static final byte[] ECHO = new Writer().u8(6).ascii("TSRC").toBytes();
  private static final byte[] PARAMS = new Writer().u8(4).ascii("TSRA").toBytes();
  private static final byte[] ANNOUNCEMENT = new Writer().u8(4).ascii("FRNK").toBytes();
  private static final byte[] SEAL = new Writer().u8(5).ascii("TSRA").toBytes();

  private static final int MAX_ECHOED = 2 * ValidatorSet.MAX_MEMBERS;

  record Turn(long slot, int rank) {}

  private Digest() {}

  static byte[] slotItem(long slot, int rank) {
    return item(SLOT, new Writer().u64(slot).u8(rank).toBytes());
  }

  static Turn readSlot(Reader in) {
    return read(
        in, SLOT, "the slot item", item -> new Turn(item.u64Within(48, "a slot"), item.u8()));
  }

  static byte[] echoItem(List<Challenge> echo) {
    return item(ECHO, new Writer().list(echo, Writer::put).toBytes());
  }

  /** Empty, with nothing read, if the next item is not an echo. */
  static List<Challenge> readEcho(Reader in) {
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

  static byte[] paramsItem(Params params) {
    return item(PARAMS, params.encode());
  }

  static Params readParams(Reader in) {
    return read(in, PARAMS, "the parameters", Params::read);
  }

  static byte[] sealItem(Signature seal) {
    return item(SEAL, seal.toBytes());
  }

  static Signature readSeal(Reader in) {
    return read(in, SEAL, "the seal", Reader::signature);
  }

  static byte[] announcementItem(ValidatorSet set) {
    Writer payload = new Writer().u8(1).list(set.members(), (out, key) -> out.key(key).u64(1));
    return item(ANNOUNCEMENT, payload.u32(0).toBytes());
  }

  static ValidatorSet readAnnouncement(Reader in) {
    return read(in, ANNOUNCEMENT, "an announcement", Digest::readSet);
  }

  private static ValidatorSet readSet(Reader in) {
    in.expect(new byte[] {1}, "a scheduled change");
    List<Key> members = in.list(ValidatorSet.MAX_MEMBERS, Digest::readMember);
    in.expect(new byte[4], "a delay of 0");
    return new ValidatorSet(members);
  }

  private static Key readMember(Reader in) {
    Key key = in.key();
    if (in.u64() != 1) {
      throw new DecodeException("expected a weight of 1");
    }
    return key;
  }

  private static byte[] item(byte[] prefix, byte[] payload) {
    return new Writer().raw(prefix).bytes(payload).toBytes();
  }

  private static <T> T read(Reader in, byte[] prefix, String what, Function<Reader, T> payload) {
    in.expect(prefix, what);
    return Reader.decode(in.bytes(), payload);
  }
}
