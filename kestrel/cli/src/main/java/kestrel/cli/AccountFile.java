package kestrel.cli;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.files.DurableFiles;
import kestrel.node.keys.SecretInput;
import kestrel.protocol.OperatorError;
import kestrel.signer.KeyFile;
import kestrel.wallet.AccountKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name an account's key. */
final class AccountFile {
  private static final String ADVICE = "give --password-file";

  @Option(
      names = "--account",
      required = true,
      paramLabel = "FILE",
      description = "The account's key: encrypted PEM or, for test networks, a 0x seed.")
  private Path file;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds the key's password. By default it is asked for.")
  private @Nullable Path passwordFile;

  AccountKey create() throws IOException {
    if (Files.exists(file)) {
      throw alreadyExists();
    }
    char[] password = SecretInput.password(passwordFile, true, ADVICE);
    try {
      DurableFiles.createPrivate(file, KeyFile.encrypt(KeyFile.newSeed(), password));
    } catch (FileAlreadyExistsException _) {
      throw alreadyExists();
    }
    return decrypt(SecretInput.read(file, "account's key"), password);
  }

  private OperatorError alreadyExists() {
    return new OperatorError(file + " exists, and may be the only copy of a key");
  }

  AccountKey open() {
    String text = SecretInput.read(file, "account's key");
    return KeyFile.looksLikeOne(text)
        ? decrypt(only(KeyFile.split(text)), SecretInput.password(passwordFile, false, ADVICE))
        : new AccountKey(only(SecretInput.seeds(text, file)));
  }

  private <T> T only(List<T> keys) {
    if (keys.size() != 1) {
      throw new OperatorError(file + " must hold exactly one key");
    }
    return keys.getFirst();
  }

  private AccountKey decrypt(String text, char[] password) {
    return KeyFile.decrypt(text, password)
        .map(AccountKey::new)
        .orElseThrow(() ->
            new OperatorError(
                "cannot decrypt " + file + ": the password is wrong, or the file damaged"));
  }
}
