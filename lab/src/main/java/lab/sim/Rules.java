package lab.sim;

import java.util.List;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;

/** What executing a block gives, which decides the validator sets. */
sealed interface Rules permits DrawnSets, ElectedSets {
  Header genesis();

  /** The secret of each validator's first key. */
  List<byte[]> seeds();

  /** Those of any other keys that the validator runs. */
  default List<byte[]> moreSeedsOf(int validator) {
    return List.of();
  }

  /** Whether a pool with this head takes the transaction. */
  boolean admits(Header head, Transaction transaction);

  /** Those of the candidates that the block can have. */
  Body choose(Header parent, long slot, int rank, List<Transaction> candidates);

  UnsealedHeader build(Header parent, long slot, int rank, Body body, boolean miscounts);

  default boolean isValid(Header parent, Header header, Body body, boolean miscounts) {
    UnsealedHeader built = build(parent, header.slot(), header.rank(), body, miscounts);
    return header.unsealed().equals(built.echoing(header.echo()));
  }

  /** The valid blocks that a dissenter's bug makes it reject. */
  static boolean isContested(Header header) {
    return (header.stateRoot().w0() & 7) == 0;
  }
}
