package kestrel.node.config;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import kestrel.protocol.OperatorError;
import kestrel.rpc.Ss58;
import org.jspecify.annotations.Nullable;

/**
 * What an operator calls keys, its own and other validators'. The file is read at each use, so a
 * change needs no restart. Names are only for people to read, so a bad file stops nothing.
 */
public final class KeyNames {
  private static final int MAX_LENGTH = 40;

  private final @Nullable Path file;
  private final Consumer<String> complaints;
  private Map<String, String> last = Map.of();
  private @Nullable String lastComplaint;

  public KeyNames(@Nullable Path file, Consumer<String> complaints) {
    this.file = file;
    this.complaints = complaints;
  }

  /** By each key's hex. While the file is bad, they are the last that were good. */
  public synchronized Map<String, String> read() {
    try {
      last = file == null ? last : parse(file);
      lastComplaint = null;
    } catch (OperatorError e) {
      String complaint = requireNonNull(e.getMessage());
      if (!complaint.equals(lastComplaint)) {
        complaints.accept(complaint);
      }
      lastComplaint = complaint;
    }
    return last;
  }

  private static Map<String, String> parse(Path file) {
    TomlTable table = TomlTable.read(file, "file of names");
    Map<String, String> names = new TreeMap<>();
    for (String field : table.names()) {
      String key;
      try {
        key = Ss58.account(field).toString();
      } catch (IllegalArgumentException _) {
        throw table.wrong(field, "is no key. Write each line as 0xKEY = \"its name\"");
      }
      String name = table.text(field).strip();
      if (name.isEmpty()
          || name.length() > MAX_LENGTH
          || name.chars().anyMatch(Character::isISOControl)) {
        throw table.wrong(field, "must be one line of 1 to " + MAX_LENGTH + " characters");
      }
      if (names.put(key, name) != null) {
        throw table.wrong(field, "is a key that has been named already");
      }
    }
    return Collections.unmodifiableMap(names);
  }
}
