package kestrel.node.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.regex.Pattern;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;

/**
 * Whose a list of keepers is. Machines may share the folder and have their data at one path, so a
 * file is named by its place and an identity (R5.4). Formats up to 7 named it by the place alone.
 */
public record ListOwner(Hash genesis, Path data, Key identity) {
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{32}(-[0-9a-f]{64})?");

  static boolean isList(String file) {
    return FILE_NAME.matcher(file).matches();
  }

  static boolean hasNoIdentity(String file) {
    return !file.contains("-");
  }

  static String placeOf(Hash genesis, Path data) {
    byte[] both = new ScaleWriter().hash(genesis).raw(data.toString().getBytes(UTF_8)).toBytes();
    return Hash.of(both).toString().substring(2, 34);
  }

  String fileName() {
    return placeOf(genesis, data) + ending();
  }

  boolean hasPlaceOf(String file) {
    return file.startsWith(placeOf(genesis, data));
  }

  boolean hasIdentityOf(String file) {
    return file.endsWith(ending());
  }

  private String ending() {
    return "-" + identity.toString().substring(2);
  }
}
