package kestrel.files;

import java.io.IOException;

/** A file was read, and its bytes are wrong. No other failure says anything of the file (S1). */
public final class DamagedFile extends IOException {
  public DamagedFile(String message) {
    super(message);
  }
}
