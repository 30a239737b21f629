package kestrel.execution.host;

import java.util.Comparator;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.Program;
import org.jspecify.annotations.Nullable;

/** Programs that an operator has put in the place of stored ones (X2.2). */
public final class Substitutes {
  /** From the state of block {@code from} on, while the stored program has that hash. */
  public record Substitute(long from, Hash replaces, byte[] code, Hash hash) {
    public Substitute(long from, Hash replaces, byte[] code) {
      this(from, replaces, code, Hash.of(code));
    }

    @Override
    public String toString() {
      return "program %s in place of %s, on block %d and later".formatted(hash, replaces, from);
    }
  }

  public static final Substitutes NONE = new Substitutes(List.of());

  private final List<Substitute> latestFirst;

  /**
   * @throws IllegalArgumentException if one is no valid program, or two are for one place
   */
  public Substitutes(List<Substitute> all) {
    latestFirst =
        all.stream().sorted(Comparator.comparingLong(Substitute::from).reversed()).toList();
    if (all.stream().map(each -> List.of(each.from, each.replaces)).distinct().count()
        < all.size()) {
      throw new IllegalArgumentException("two substitutes have the same from and replaces");
    }
    for (Substitute each : all) {
      try {
        Program.compile(each.code);
      } catch (InvalidProgramException e) {
        throw new IllegalArgumentException(
            "the substitute from block %d is no valid program: %s"
                .formatted(each.from, e.getMessage()),
            e);
      }
    }
  }

  /** One program, wherever the stored one has that hash. */
  public static Substitutes everywhere(Hash replaces, byte[] code) {
    return new Substitutes(List.of(new Substitute(0, replaces, code)));
  }

  public List<Substitute> all() {
    return latestFirst;
  }

  public @Nullable Substitute at(long number, Hash stored) {
    for (Substitute each : latestFirst) {
      if (each.from <= number && each.replaces.equals(stored)) {
        return each;
      }
    }
    return null;
  }
}
