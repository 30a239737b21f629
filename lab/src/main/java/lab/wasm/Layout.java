package lab.wasm;

/** Where a random program keeps things in its memory. */
final class Layout {
  /** Loads and stores stay below this, and a call's output is taken from there. */
  static final int SCRATCH_BYTES = 128;

  /** The running digest of observed values is stored here before a call returns. */
  static final int DIGEST = 8;

  /** Storage keys are short windows onto these bytes, so that they repeat and prefix each other. */
  static final int KEYS = 1024;

  static final int KEY_STARTS = 8;
  static final int KEY_LENGTHS = 4;

  /** The text ":code:next". */
  static final int CODE_KEY = 1100;

  /** A signature and then a key, under which every message is valid by E7. */
  static final int SIGNATURE = 1200;

  static final int PUBLIC_KEY = SIGNATURE + 64;

  /** A small valid program, to set as code. */
  static final int PROGRAM = 1400;

  /** Sixteen spans, of which {@code end} returns one; then the bytes that they name. */
  static final int ENDINGS = 2048;

  static final int HEAP = 8192;

  private Layout() {}
}
