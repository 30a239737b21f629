package kestrel.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import kestrel.node.NodeFailure;
import kestrel.protocol.LocalFault;
import kestrel.protocol.OperatorError;
import kestrel.signer.SignerException;
import kestrel.store.api.StateGone;
import kestrel.store.api.StoreRefused;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Tells an operator what went wrong in one line. Only a bug gets a stack trace. */
public final class PlainErrors implements CommandLine.IExecutionExceptionHandler {
  static final String IF_THE_CHAIN_IS_DAMAGED =
      "If the chain folder is damaged, move it aside, keep the rest of the data folder, and the"
          + " node will fetch the chain anew. An archive needs its backup or another archive.";

  @Override
  public int handleExecutionException(
      Exception thrown, CommandLine command, CommandLine.ParseResult parsed) throws Exception {
    String advice = adviceFor(thrown);
    if (advice == null) {
      throw thrown;
    }
    command.getErr().println(command.getCommandSpec().root().name() + ": " + advice);
    return 1;
  }

  /** For text that quotes a stranger, who must not be able to steer the terminal with it. */
  static String printable(String text) {
    return text.replaceAll("\\p{C}", "?");
  }

  /** It may name only classes that the signer has too, which kestrel/signer.jars lists. */
  private static @Nullable String adviceFor(Throwable failure) {
    return switch (failure) {
      case OperatorError _, StoreRefused _, StateGone _, SignerException _ -> failure.getMessage();
      case LocalFault _ ->
          "stopped by a fault of this machine, which is no verdict on any block: "
              + failure.getMessage()
              + ". Check the disk and its free space, and start again. "
              + IF_THE_CHAIN_IS_DAMAGED;
      case NodeFailure _, UncheckedIOException _, CompletionException _ ->
          adviceFor(requireNonNull(failure.getCause()));
      case NoSuchFileException _ -> failure.getMessage() + ": no such file or folder";
      case AccessDeniedException _ -> failure.getMessage() + ": permission denied";
      case FileAlreadyExistsException _ -> failure.getMessage() + ": a file is in the way";
      case NotDirectoryException _ -> failure.getMessage() + ": not a folder";
      case DirectoryNotEmptyException _ -> failure.getMessage() + ": the folder is not empty";
      case CharacterCodingException _ ->
          "a file that should be text is not. Check the paths given.";
      case IOException _ -> failure.getMessage();
      default -> null;
    };
  }
}
