package kestrel.wallet;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;

/**
 * One record of {@link StorageItem#EVENTS}.
 *
 * @param transaction the index of the transaction that caused it, or {@link #OF_BLOCK}
 */
public record ProgramEvent(int transaction, Kind kind, byte[] fields) {
  public static final int OF_BLOCK = -1;

  /** Each kind has two index bytes, here as one number, and fields of a known length. */
  public enum Kind {
    EXTRINSIC_SUCCESS(0x0000, 16),
    EXTRINSIC_FAILED(0x0001, 16),
    CODE_UPDATED(0x0002, 0),
    NEW_ACCOUNT(0x0003, 32),
    KILLED_ACCOUNT(0x0004, 32),
    REMARKED(0x0005, 64),
    DUST_LOST(0x0101, 48),
    TRANSFER(0x0102, 80),
    RESERVED(0x0104, 48),
    UNRESERVED(0x0105, 48),
    DEPOSIT(0x0107, 48),
    REFERENCED(0x0180, 80),
    FEE_PAID(0x0200, 64),
    FEES_BURNED(0x0201, 16),
    CLEARED(0x0300, 36),
    COMPUTED(0x0400, 8),
    BATCH_INTERRUPTED(0x0500, 10),
    BATCH_COMPLETED(0x0501, 0),
    BATCH_COMPLETED_WITH_ERRORS(0x0502, 0),
    ITEM_COMPLETED(0x0503, 0),
    ITEM_FAILED(0x0504, 6),
    BONDED(0x0600, 48),
    UNBONDED(0x0601, 48),
    NEW_VALIDATORS(0x0602, 4),
    REGISTERED(0x0603, 64),
    STEPPED_DOWN(0x0604, 32),
    EVICTED(0x0605, 4),
    OFFENDED(0x0606, 64),
    SLASHED(0x0607, 48),
    SCHEDULED(0x0700, 4),
    APPROVED(0x0701, 64),
    CANCELLED(0x0702, 0),
    NEW_COUNCIL(0x0703, 0),
    AUTHORED(0x0a00, 64),
    NEW_MULTISIG(0x0b00, 96),
    MULTISIG_APPROVAL(0x0b01, 104),
    MULTISIG_EXECUTED(0x0b02, 105),
    MULTISIG_CANCELLED(0x0b03, 104),
    DISPATCHED(0x0c00, 69);

    private static final List<Kind> ALL = List.of(values());

    private final int index;
    private final int fieldBytes;

    Kind(int index, int fieldBytes) {
      this.index = index;
      this.fieldBytes = fieldBytes;
    }

    private static Kind read(ScaleReader in) {
      int index = in.u8() << 8 | in.u8();
      for (Kind kind : ALL) {
        if (kind.index == index) {
          return kind;
        }
      }
      throw new DecodeException("there is no event %04x".formatted(index));
    }
  }

  public static List<ProgramEvent> decodeAll(byte[] events) {
    return ScaleReader.decode(events, in -> in.list(ProgramEvent::read));
  }

  /** The events that a dispatch which succeeded announces in its output, up to any overflow. */
  public static List<Kind> kindsIn(byte[] output) {
    ScaleReader in = new ScaleReader(output);
    in.expect(new byte[1], "a success");
    List<Kind> kinds = new ArrayList<>();
    while (in.remaining() > 0) {
      int length = in.u8();
      if (length == 0) {
        break;
      }
      kinds.add(Kind.read(new ScaleReader(in.raw(length))));
    }
    return kinds;
  }

  private static ProgramEvent read(ScaleReader in) {
    int transaction = in.bool() ? OF_BLOCK : (int) in.u32();
    Kind kind = Kind.read(in);
    int start = in.position();
    // A failure opens with its error: one zero byte for an abort, and otherwise six bytes.
    if (kind == Kind.EXTRINSIC_FAILED && in.u8() != 0) {
      in.skip(5);
    }
    if (kind == Kind.EXTRINSIC_SUCCESS || kind == Kind.EXTRINSIC_FAILED) {
      // The weight and class that Polkadot's clients expect.
      in.compact();
      in.skip(3);
    }
    in.skip(kind.fieldBytes);
    if (kind == Kind.REFERENCED) {
      var _ = in.bytes();
    }
    ProgramEvent event = new ProgramEvent(transaction, kind, in.since(start));
    in.expect(new byte[1], "an event with no topics");
    return event;
  }
}
