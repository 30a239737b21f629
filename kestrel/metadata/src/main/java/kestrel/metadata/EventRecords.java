package kestrel.metadata;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import kestrel.metadata.TypeTable.Field;
import kestrel.metadata.TypeTable.Variant;
import kestrel.protocol.block.Body;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * One block's events, under any program that describes them (R6.1). One pass finds where each
 * record and each account begins, and a record is decoded only when it is asked for.
 */
public final class EventRecords {
  /** In the place of a transaction's index, for an event of the block itself. */
  public static final int OF_BLOCK = -1;

  /** One record's event, of which only the names have been read. */
  public final class Event {
    private final Variant pallet;
    private final Variant kind;
    private final int fieldsStart;

    private Event(Variant pallet, Variant kind, int fieldsStart) {
      this.pallet = pallet;
      this.kind = kind;
      this.fieldsStart = fieldsStart;
    }

    public boolean is(String palletName, String eventName) {
      return pallet.name().equals(palletName) && kind.name().equals(eventName);
    }

    public @Nullable Described field(String name) {
      ScaleReader in = readerAt(fieldsStart);
      return metadata.types().skipTo(name, kind.fields(), in) instanceof Field field
          ? metadata.types().read(field.type(), in)
          : null;
    }

    /** Writes the fields {@code pallet}, {@code name} and {@code fields} of an open object. */
    public void writeJson(StringBuilder out, Function<byte[], String> addressOf) {
      out.append("\"pallet\":").append(pallet.quotedName()).append(',');
      new ValueJson(metadata.types(), addressOf, out).writeVariant(kind, readerAt(fieldsStart));
    }
  }

  private static final int NONE = -1;

  private final Metadata metadata;
  private final long recordType;
  private final byte[] bytes;
  private final int[] starts;
  private final int[] transactions;
  private final int[] accountStarts;

  /** For each transaction its first record, and for each record the next of its transaction. */
  private final int[] firstOf;

  private final int[] nextOf;

  /**
   * @throws DecodeException unless the pages are as the metadata describes them
   */
  public EventRecords(Metadata metadata, List<byte[]> allPages) {
    this.metadata = metadata;
    // What a program does not describe may be left over from an earlier one.
    Optional<Metadata.Item> item = metadata.item("System.Events");
    int described = metadata.item("System.MoreEvents").isPresent() ? allPages.size() : 1;
    List<byte[]> pages = allPages.stream().limit(item.isPresent() ? described : 0).toList();
    recordType = item.map(each -> metadata.types().elementOf(each.valueType())).orElse(0L);
    bytes = pages.size() == 1 ? pages.getFirst() : joined(pages);

    Positions records = new Positions();
    Positions accounts = new Positions();
    ScaleReader in = new ScaleReader(bytes);
    for (byte[] page : pages) {
      int end = in.position() + page.length;
      for (long left = in.compact(); left > 0 && records.size < bytes.length; left--) {
        records.accept(in.position());
        metadata.types().skip(recordType, in, accounts, 0);
      }
      if (in.position() != end) {
        throw new DecodeException("a page of events has another length than its records");
      }
    }
    starts = records.toArray();
    accountStarts = accounts.toArray();
    transactions = Arrays.stream(starts).map(this::readPhase).toArray();
    firstOf = new int[1 + Arrays.stream(transactions).max().orElse(OF_BLOCK)];
    nextOf = new int[starts.length];
    Arrays.fill(firstOf, NONE);
    for (int record = starts.length - 1; record >= 0; record--) {
      if (transactions[record] != OF_BLOCK) {
        nextOf[record] = firstOf[transactions[record]];
        firstOf[transactions[record]] = record;
      }
    }
  }

  private static byte[] joined(List<byte[]> pages) {
    ScaleWriter all = new ScaleWriter();
    pages.forEach(all::raw);
    return all.toBytes();
  }

  private int readPhase(int start) {
    ScaleReader in = readerAt(start);
    long index = in.u8() == 0 ? in.u32() : OF_BLOCK;
    if (index > Body.MAX_TRANSACTIONS) {
      throw new DecodeException("an event names the transaction " + index);
    }
    return (int) index;
  }

  private ScaleReader readerAt(int start) {
    ScaleReader in = new ScaleReader(bytes);
    in.skip(start);
    return in;
  }

  public Metadata metadata() {
    return metadata;
  }

  public int size() {
    return starts.length;
  }

  /** All the pages. Nobody may write to it, nor to {@link #accountStarts}. */
  public byte[] bytes() {
    return bytes;
  }

  /** Where in {@link #bytes} each account begins that an event names, ascending. */
  public int[] accountStarts() {
    return accountStarts;
  }

  /** The record that holds this byte. */
  public int recordAt(int position) {
    int found = Arrays.binarySearch(starts, position);
    return found >= 0 ? found : -found - 2;
  }

  public int lengthOf(int record) {
    return (record + 1 < starts.length ? starts[record + 1] : bytes.length) - starts[record];
  }

  public int transactionOf(int record) {
    return transactions[record];
  }

  /** A transaction's records, in order. */
  public int[] of(int transaction) {
    int first = transaction < firstOf.length ? firstOf[transaction] : NONE;
    int count = 0;
    for (int record = first; record != NONE; record = nextOf[record]) {
      count++;
    }
    int[] records = new int[count];
    for (int i = 0; i < count; i++) {
      records[i] = i == 0 ? first : nextOf[records[i - 1]];
    }
    return records;
  }

  /**
   * @throws DecodeException unless its {@code event} is a pallet's variant of a variant
   */
  public Event event(int record) {
    TypeTable types = metadata.types();
    ScaleReader in = readerAt(starts[record]);
    if (types.get(recordType) instanceof TypeTable.Struct(List<Field> fields)
        && types.skipTo("event", fields, in) instanceof Field event
        && types.get(event.type()) instanceof TypeTable.Choice pallets) {
      Variant pallet = pallets.next(in);
      if (pallet.fields().size() == 1
          && types.get(pallet.fields().getFirst().type()) instanceof TypeTable.Choice kinds) {
        return new Event(pallet, kinds.next(in), in.position());
      }
    }
    throw new DecodeException("a record holds no pallet's event");
  }

  private static final class Positions implements IntConsumer {
    private int[] all = new int[64];
    private int size;

    @Override
    public void accept(int position) {
      if (size == all.length) {
        all = Arrays.copyOf(all, 2 * size);
      }
      all[size++] = position;
    }

    int[] toArray() {
      return Arrays.copyOf(all, size);
    }
  }
}
