package kestrel.sandbox;

import java.util.Arrays;

/** The two kinds of program. {@link Limit} has their sizes. */
public enum ModuleVersion {
  /** P1 to P11. */
  FIRST(new byte[] {0, 'a', 's', 'm', 1, 0, 0, 0}, 16, 16_384, 8000, 1),

  /** P13. */
  SECOND(new byte[] {0, 'a', 's', 'm', 'T', 'S', 'R', '2'}, 32, 131_072, 2000, 4);

  static final int PREAMBLE_BYTES = 8;

  private static final int CALL_FUEL = 5000;

  /** P3. */
  final int maxInitialPages;

  /** P10. */
  final int stackLimit;

  @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to it.
  private final byte[] preamble;

  private final long pageFuel;
  private final int dataBytesPerFuel;

  ModuleVersion(
      byte[] preamble, int maxInitialPages, int stackLimit, long pageFuel, int dataBytesPerFuel) {
    this.maxInitialPages = maxInitialPages;
    this.preamble = preamble;
    this.stackLimit = stackLimit;
    this.pageFuel = pageFuel;
    this.dataBytesPerFuel = dataBytesPerFuel;
  }

  /** The rules by which this code is judged, whether or not it is valid. */
  public static ModuleVersion of(byte[] code) {
    return SECOND.begins(code) ? SECOND : FIRST;
  }

  boolean begins(byte[] code) {
    return Arrays.equals(preamble, Arrays.copyOf(code, PREAMBLE_BYTES));
  }

  /** Step 1 of P7, without the input. */
  long firstCharge(int pages, long dataBytes) {
    return CALL_FUEL + pageFuel * pages + dataBytes / dataBytesPerFuel;
  }
}
