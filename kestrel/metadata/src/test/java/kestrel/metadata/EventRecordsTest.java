package kestrel.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import kestrel.crypto.Hex;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleWriter;
import org.junit.jupiter.api.Test;

/** The events of a program that is nothing like the shipped one (R6.1). */
class EventRecordsTest {
  private static final String ACCOUNT = "07".repeat(32);

  /** The types of {@link #metadata}, in order. */
  private enum Id {
    U8,
    U32,
    I16,
    U128,
    BOOL,
    STR,
    BYTES32,
    ACCOUNT,
    ACCOUNTS,
    COMPACT,
    PAIR,
    NESTED,
    NOTHING,
    NOTHINGS,
    PHASE,
    KINDS,
    PALLETS,
    RECORD,
    RECORDS
  }

  private record Field(String name, Id type) {}

  private final ScaleWriter out = new ScaleWriter();

  @Test
  void everyKindOfValueIsWrittenAsTheSpecSaysAndAccountsAreFoundAtAnyDepth() {
    String odd =
        "0001" + "0861" + "22" + "feff" + "ff".repeat(16) + "13" + "ff".repeat(8) + "0900000001";
    String paid = "01" + "08" + ACCOUNT + ACCOUNT + ACCOUNT;
    EventRecords records = read(false, page("0003000000" + "09" + odd, "01" + "09" + paid));

    assertThat(json(records, 0))
        .isEqualTo(
            "\"pallet\":\"Shop\",\"name\":\"Odd\",\"fields\":{\"open\":true,\"a\\u0022b\":\"a\\u0022\","
                + "\"less\":-2,\"wide\":\"340282366920938463463374607431768211455\","
                + "\"packed\":\"18446744073709551615\",\"pair\":{\"0\":9,\"1\":true}}");
    assertThat(json(records, 1))
        .endsWith("{\"0\":[\"who\",\"who\"],\"1\":\"0x%s\"}".formatted(ACCOUNT));
    assertThat(Arrays.stream(records.accountStarts()).map(records::recordAt)).containsExactly(1, 1);
    assertThat(records.of(3)).containsExactly(0);
    assertThat(records.of(0)).isEmpty();
    assertThat(records.transactionOf(1)).isEqualTo(EventRecords.OF_BLOCK);
  }

  @Test
  void laterPagesCountOnlyIfTheProgramDescribesThem() {
    byte[] page = page("0000000000" + "09" + "0100" + ACCOUNT);

    assertThat(read(true, page, page).of(0)).containsExactly(0, 1);
    assertThat(new EventRecordsTest().read(false, page, page).of(0)).containsExactly(0);
  }

  @Test
  void pagesThatAreNotAsDescribedAreRefusedWithinBoundedWork() {
    Metadata metadata = metadata(false);
    for (String record :
        List.of(
            "0109" + "7f",
            "0109" + "01" + "04" + ACCOUNT,
            "0109" + "0100" + ACCOUNT + "00",
            "0109" + "02" + "01".repeat(100_000) + "00",
            "0109" + "03" + "03ffffffff",
            "00ffffffff09" + "0100" + ACCOUNT)) {
      assertThatThrownBy(() -> new EventRecords(metadata, List.of(page(record))))
          .isInstanceOf(DecodeException.class);
    }
  }

  private static String json(EventRecords records, int record) {
    StringBuilder json = new StringBuilder();
    records.event(record).writeJson(json, _ -> "who");
    return json.toString();
  }

  private static byte[] page(String... records) {
    byte[] joined = Hex.decode("0x" + String.join("", records));
    return new ScaleWriter().compact(records.length).raw(joined).toBytes();
  }

  private EventRecords read(boolean hasMorePages, byte[]... pages) {
    return new EventRecords(metadata(hasMorePages), List.of(pages));
  }

  private Metadata metadata(boolean hasMorePages) {
    out.ascii("meta").u8(14).compact(Id.values().length);
    type(Id.U8).u8(5).u8(3);
    type(Id.U32).u8(5).u8(5);
    type(Id.I16).u8(5).u8(10);
    type(Id.U128).u8(5).u8(7);
    type(Id.BOOL).u8(5).u8(0);
    type(Id.STR).u8(5).u8(2);
    type(Id.BYTES32).u8(3).u32(32).compact(Id.U8.ordinal());
    type(Id.ACCOUNT, "elsewhere", "AccountId32").u8(0);
    fields(unnamed(Id.BYTES32));
    type(Id.ACCOUNTS).u8(2).compact(Id.ACCOUNT.ordinal());
    type(Id.COMPACT).u8(6).compact(Id.U128.ordinal());
    type(Id.PAIR).u8(4).compact(2).compact(Id.U32.ordinal()).compact(Id.BOOL.ordinal());
    type(Id.NESTED).u8(1).compact(2);
    variant("End", 0);
    variant("More", 1, unnamed(Id.NESTED));
    type(Id.NOTHING).u8(4).compact(0);
    type(Id.NOTHINGS).u8(2).compact(Id.NOTHING.ordinal());
    type(Id.PHASE).u8(1).compact(2);
    variant("ApplyExtrinsic", 0, unnamed(Id.U32));
    variant("Finalization", 1);
    type(Id.KINDS).u8(1).compact(4);
    variant(
        "Odd",
        0,
        new Field("open", Id.BOOL),
        new Field("a\"b", Id.STR),
        new Field("less", Id.I16),
        new Field("wide", Id.U128),
        new Field("packed", Id.COMPACT),
        new Field("pair", Id.PAIR));
    variant("Paid", 1, unnamed(Id.ACCOUNTS), unnamed(Id.BYTES32));
    variant("Deep", 2, unnamed(Id.NESTED));
    variant("Endless", 3, unnamed(Id.NOTHINGS));
    type(Id.PALLETS).u8(1).compact(1);
    variant("Shop", 9, unnamed(Id.KINDS));
    type(Id.RECORD).u8(0);
    fields(new Field("phase", Id.PHASE), new Field("event", Id.PALLETS));
    type(Id.RECORDS).u8(2).compact(Id.RECORD.ordinal()).compact(0);

    List<String> items = hasMorePages ? List.of("Events", "MoreEvents") : List.of("Events");
    text("System", out.compact(1)).u8(1);
    text("System", out).compact(items.size());
    items.forEach(name -> text(name, out).u16(0).compact(Id.RECORDS.ordinal()).u16(0));
    // The rest of the pallet, the extrinsic and the runtime's type are all empty or zero.
    return Metadata.decode(out.raw(new byte[9]).toBytes(), 14);
  }

  /** Ends the type before it, and leaves this one's definition to the caller. */
  private ScaleWriter type(Id id, String... path) {
    out.raw(new byte[Math.min(id.ordinal(), 1)]).compact(id.ordinal()).compact(path.length);
    Arrays.stream(path).forEach(part -> text(part, out));
    return out.compact(0);
  }

  private void variant(String name, int index, Field... fields) {
    text(name, out);
    fields(fields);
    out.u8(index).compact(0);
  }

  private void fields(Field... fields) {
    out.compact(fields.length);
    for (Field field : fields) {
      if (field.name.isEmpty()) {
        out.u8(0);
      } else {
        text(field.name, out.u8(1));
      }
      out.compact(field.type.ordinal()).u16(0);
    }
  }

  private static Field unnamed(Id type) {
    return new Field("", type);
  }

  private static ScaleWriter text(String text, ScaleWriter to) {
    return to.bytes(text.getBytes(UTF_8));
  }
}
