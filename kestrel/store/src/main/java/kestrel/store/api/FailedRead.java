package kestrel.store.api;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.function.Supplier;
import kestrel.files.DamagedFile;
import kestrel.protocol.LocalFault;
import org.jspecify.annotations.Nullable;

/**
 * Why the store could not be read. Whoever carries on after a failed read switches on this, and so
 * has to decide on each case. Only {@link Damaged} may cost anything that is stored (S1).
 *
 * <p>A state is read from within a running program, through which nothing checked can pass. So it
 * throws {@link StateGone}, {@link Damage} or another {@link LocalFault}, which {@link #catching}
 * sorts.
 */
public abstract sealed class FailedRead extends Exception {
  /** It has been let go, and nothing is wrong. */
  public static final class Gone extends FailedRead {
    private Gone(Exception cause) {
      super(cause);
    }
  }

  /** The disk or the system did not answer, which says nothing of what is stored. */
  public static final class TryAgain extends FailedRead {
    private TryAgain(Exception cause) {
      super(cause);
    }
  }

  public static final class Damaged extends FailedRead {
    private Damaged(Exception cause) {
      super(cause);
    }
  }

  private FailedRead(Exception cause) {
    super(cause.getMessage(), cause, false, false);
  }

  public static <T extends @Nullable Object> T catching(Supplier<T> read) throws FailedRead {
    try {
      return read.get();
    } catch (StateGone gone) {
      throw new Gone(gone);
    } catch (Damage damage) {
      throw new Damaged(damage);
    } catch (LocalFault fault) {
      throw new TryAgain(fault);
    }
  }

  /** For a file that may be deleted at any moment. */
  public static FailedRead of(IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ -> new Gone(failure);
      case DamagedFile _ -> new Damaged(failure);
      default -> new TryAgain(failure);
    };
  }

  /** For a caller that cannot carry on. */
  public LocalFault asFault() {
    return this instanceof Damaged
        ? new Damage(String.valueOf(getMessage()), this)
        : new LocalFault(String.valueOf(getMessage()), this);
  }
}
