package kestrel.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/**
 * Syncs a long file piece by piece. A vote's sync may have to wait for another file's, which must
 * therefore never have much to write.
 */
final class SyncingOutput extends OutputStream {
  static final int PIECE_BYTES = 4 << 20;

  private final FileChannel channel;
  private final OutputStream out;
  private int unsyncedBytes;

  SyncingOutput(FileChannel channel) {
    this.channel = channel;
    this.out = Channels.newOutputStream(channel);
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int part = Math.min(length - done, PIECE_BYTES - unsyncedBytes);
      out.write(bytes, offset + done, part);
      done += part;
      unsyncedBytes += part;
      if (unsyncedBytes == PIECE_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }
  }
}
