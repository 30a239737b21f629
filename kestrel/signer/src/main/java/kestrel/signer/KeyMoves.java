package kestrel.signer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * Remembers each key's last move, beside the logs, so that one retirement gives the right to sign
 * to only one other node (S11).
 */
public final class KeyMoves {
  private static final String NAME = "moves";

  /**
   * @param count how often the key has been exported, from this node or from earlier ones
   * @param purpose what its log was retired for, or null if no export may give its trust again
   */
  public record Move(long count, @Nullable String purpose) {
    /** The purpose of an export that names none. */
    public static final String PLAIN = "";

    static final Move FIRST = new Move(0, PLAIN);

    /** In words for an operator. */
    public String cause() {
      return purpose == null || purpose.equals(PLAIN) ? "an earlier export" : purpose;
    }
  }

  private final RecordFile file;
  private final Map<Key, Move> moves = new TreeMap<>();

  KeyMoves(Disk disk) throws IOException, SignerException {
    this.file = new RecordFile(disk, NAME);
    if (file.read() instanceof RecordFile.Contents contents) {
      if (contents.ending() != RecordFile.Ending.WHOLE) {
        throw new SignerException(
            file + " is damaged. Delete it, and import no history that was written before now");
      }
      ScaleReader.decode(contents.records().getFirst(), in -> in.list(KeyMoves::read))
          .forEach(each -> moves.put(each.getKey(), each.getValue()));
    }
  }

  Move of(Key key) {
    return moves.getOrDefault(key, Move.FIRST);
  }

  void save(Map<Key, Move> changed) throws IOException {
    if (!changed.isEmpty()) {
      moves.putAll(changed);
      file.rewrite(new ScaleWriter().list(moves.entrySet(), KeyMoves::write).toBytes());
    }
  }

  private static Map.Entry<Key, Move> read(ScaleReader in) {
    return Map.entry(in.key(), new Move(in.u64(), in.option(it -> new String(it.bytes(), UTF_8))));
  }

  private static void write(ScaleWriter out, Map.Entry<Key, Move> each) {
    out.key(each.getKey())
        .u64(each.getValue().count)
        .option(each.getValue().purpose, (it, text) -> it.bytes(text.getBytes(UTF_8)));
  }
}
