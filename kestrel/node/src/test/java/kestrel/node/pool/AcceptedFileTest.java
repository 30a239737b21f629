package kestrel.node.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.accepted.SavedTransaction;
import kestrel.crypto.Hex;
import kestrel.files.Disk;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import org.junit.jupiter.api.Test;

/** The constants here were written by the releases of those formats. */
class AcceptedFileTest {
  private static final String SENDER = "0x" + "00".repeat(32);
  private static final String FORMAT_1 =
      "0x08010101" + "00".repeat(32) + "070000000000000008020100";

  /** Three were kept, and the third replaced the first. */
  private static final String FORMAT_2 =
      """

      AAgBAQEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAcAAAAAAAAAYwAAAAAAAAAFAAAAAAAAAABav71Z

      AAgCAQD//////////wAAAAAAAAAAAOspPN0=

      AAgBAgEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAcAAAAAAAAA//////////8GAAAAAAAAAAScyTDQnqBUs2QlCb3Bjmccj2lIrkvUGqRc00Fea7FIpVl7dzM=

      AZzJMNCeoFSzZCUJvcGOZxyPaUiuS9QapFzTQV5rsUil81HYyQ==

      AZzJMNCeoFSzZCUJvcGOZxyPaUiuS9QapFzTQV5rsUil81HYyQ==
      """;

  private static final List<String> EXPORT_2 =
      List.of("0x080201", "0x080102 " + SENDER + " 7 18446744073709551615 6");

  private final MemoryDisk disk = new MemoryDisk();
  private final AcceptedFile file = new AcceptedFile(disk);

  @Test
  void format1OpensWhole() throws IOException {
    disk.write("journal", Hex.decode(FORMAT_1));
    assertThat(file.read().lines())
        .containsExactly("0x080101 " + SENDER + " 7 18446744073709551615 0", "0x080201");
    assertThat(disk.names()).noneMatch(name -> name.endsWith(".damaged"));
  }

  @Test
  void format2OpensWholeAndBringsNothingBackThatWasLetGo() throws IOException {
    disk.write("journal", FORMAT_2.getBytes(US_ASCII));
    disk.write("journal.copy", FORMAT_2.getBytes(US_ASCII));
    assertThat(file.read().lines()).containsExactlyElementsOf(EXPORT_2);
    assertThat(file.read().kept()).allMatch(saved -> saved.owners().equals(SavedTransaction.OWN));
    assertThat(disk.names()).noneMatch(name -> name.endsWith(".damaged"));
  }

  @Test
  void anExportOfEitherFormatIsTakenOver() throws IOException {
    assertThat(file.takeOver(EXPORT_2.stream(), "export", ExportedNames.NONE)).isEqualTo(2);
    assertThat(file.read().lines()).containsExactlyElementsOf(EXPORT_2);
  }

  @Test
  void aDamagedFileIsNeverTakenForFormat1() throws IOException {
    disk.write("journal", Hex.decode(FORMAT_1));
    disk.write("journal.copy", Hex.decode(FORMAT_1));
    assertThat(file.read().kept()).isEmpty();
    assertThat(disk.names()).contains("journal.damaged", "journal.copy.damaged");
  }

  /** An array ends at 2 GiB, and an accepted file does not. */
  @Test
  void noArrayHoldsAWholeAcceptedFile() throws IOException {
    Disk inPieces =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  assertThat(method.getName()).isNotEqualTo("read");
                  if (arguments != null
                      && arguments[arguments.length - 1] instanceof byte[] bytes) {
                    assertThat(bytes.length).isLessThan(2 << 20);
                  }
                  return method.invoke(disk, arguments);
                });
    List<SavedTransaction> all =
        IntStream.range(0, 40)
            .mapToObj(number -> new ScaleWriter().u32(number).raw(new byte[200_000]).toBytes())
            .map(content -> SavedTransaction.unnamed(Transaction.ofContent(content)))
            .toList();
    AcceptedFile large = new AcceptedFile(inPieces);
    large.replace(all.subList(0, 20), List.of());
    large.append(all.subList(20, 40), List.of());
    disk.append("journal", new byte[3 << 20]);
    assertThat(large.read().kept()).isEqualTo(all);
    assertThat(disk.names()).contains("journal.damaged");
  }
}
