package kestrel.node.keys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import kestrel.crypto.Hex;
import kestrel.protocol.OperatorError;
import kestrel.signer.KeyFile;
import org.jspecify.annotations.Nullable;

/** Takes secrets from an operator: out of files that only they can read, or at a terminal. */
public final class SecretInput {
  private static final Pattern SEED_LINE =
      Pattern.compile(
          KeyFile.BYTE_ORDER_MARK
              + "?\\p{javaWhitespace}*+(0x\\p{XDigit}{64})?\\p{javaWhitespace}*+(#.*)?");

  private SecretInput() {}

  public static String read(Path file, String what) {
    try {
      String text = Files.readString(file);
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
      // A service manager lends a secret to the process by its group, or by an ACL that shows as
      // that.
      boolean isLent = !Files.isWritable(file.toRealPath().getParent());
      if ((permissions.contains(PosixFilePermission.GROUP_READ) && !isLent)
          || permissions.contains(PosixFilePermission.OTHERS_READ)) {
        throw new OperatorError("other users can read the " + what + ". Run: chmod 600 " + file);
      }
      return text;
    } catch (IOException e) {
      throw new OperatorError("cannot read the " + what + " " + file, e);
    }
  }

  /** One a line. */
  public static List<byte[]> seeds(String text, Object source) {
    List<String> lines = text.lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      if (!SEED_LINE.matcher(lines.get(i)).matches()) {
        // The line may be most of a secret, so it is not quoted.
        throw new OperatorError(
            "%s, line %d: each line must be 0x and 64 hex digits, or a comment after #"
                .formatted(source, i + 1));
      }
    }
    return lines.stream().flatMap(SecretInput::seedOn).toList();
  }

  /** Empty unless the line holds a seed, and at most a comment besides. */
  static Stream<byte[]> seedOn(String line) {
    Matcher match = SEED_LINE.matcher(line);
    return Stream.ofNullable(match.matches() ? match.group(1) : null).map(Hex::decode);
  }

  /** With no file it asks, and twice for a new one. The advice is for when there is no terminal. */
  public static char[] password(@Nullable Path file, boolean isNew, String advice) {
    char[] password =
        file == null
            ? ask(isNew, advice)
            : read(file, "password file")
                .replaceFirst("^" + KeyFile.BYTE_ORDER_MARK, "")
                .lines()
                .findFirst()
                .orElse("")
                .toCharArray();
    if (password.length == 0) {
      throw new OperatorError("the keys' password is empty");
    }
    return password;
  }

  private static char[] ask(boolean twice, String advice) {
    try (Terminal terminal = Terminal.withoutEcho()) {
      char[] typed = terminal.ask("Password of the keys: ");
      if (twice && !Arrays.equals(typed, terminal.ask("Once more: "))) {
        throw new OperatorError("the two passwords differ");
      }
      return typed;
    } catch (IOException _) {
      throw new OperatorError("no terminal to ask for the keys' password: " + advice);
    }
  }
}
