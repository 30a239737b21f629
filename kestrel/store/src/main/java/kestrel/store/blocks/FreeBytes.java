package kestrel.store.blocks;

import java.io.IOException;

/** What the store's disk has left now. */
public interface FreeBytes {
  long read() throws IOException;
}
