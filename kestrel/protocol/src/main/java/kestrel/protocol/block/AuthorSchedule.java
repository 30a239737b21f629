package kestrel.protocol.block;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** Who may author in a slot (B2), and so whose seal a header must carry (B3). */
public final class AuthorSchedule {
  private AuthorSchedule() {}

  /** The slot's authors by rank, drawn from the set last announced in the parent's ancestry. */
  public static List<Key> authors(Header genesis, ValidatorSet set, Header parent, long slot) {
    ScheduleSeed stated = parent.seed();
    Hash seed = stated == null ? genesis.hash() : stated.value();
    List<Key> remaining = new ArrayList<>(set.members());
    List<Key> authors = new ArrayList<>();
    for (int rank = 0; rank < Math.min(genesis.params().ranks(), set.size()); rank++) {
      Hash draw = Hash.of(new ScaleWriter().hash(seed).u64(slot).u8(rank).toBytes());
      authors.add(
          remaining.remove((int) Long.remainderUnsigned(draw.firstU64(), remaining.size())));
    }
    return authors;
  }

  /** The author of a header that passes. */
  public static Key authorOf(Header genesis, ValidatorSet set, Header parent, Header header) {
    return authors(genesis, set, parent, header.slot()).get(header.rank());
  }

  /** B3, given the set that authors the parent's children. Null if the header passes. */
  public static @Nullable BlockFault faultOf(
      Header genesis, ValidatorSet set, Header parent, Header header) {
    if (header.isMalformed()) {
      return BlockFault.FORM;
    }
    if (header.number() != parent.number() + 1) {
      return BlockFault.NUMBER;
    }
    if (header.slot() <= parent.slot()) {
      return BlockFault.SLOT;
    }
    if ((parent.seed() != null || header.seed() != null) && !header.names(genesis.hash())) {
      return BlockFault.SEED;
    }
    List<Key> authors = authors(genesis, set, parent, header.slot());
    if (header.rank() >= authors.size()) {
      return BlockFault.RANK;
    }
    return header.isSealedBy(authors.get(header.rank())) ? null : BlockFault.SEAL;
  }

  public static boolean passes(Header genesis, ValidatorSet set, Header parent, Header header) {
    return faultOf(genesis, set, parent, header) == null;
  }
}
