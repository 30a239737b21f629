package kestrel.protocol.wire;

import java.util.function.Function;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;

/** The table of N2. A message's tag byte is its place in this list. */
public enum Tag {
  HELLO(Lane.URGENT, Hello::read),
  STATUS(Lane.URGENT, Status::read),
  ANNOUNCE(Lane.URGENT, Announce::read),
  VOTES(Lane.URGENT, Votes::read),
  HEARTBEATS(Lane.URGENT, Heartbeats::read),
  HAVE_TRANSACTIONS(Lane.BULK, HaveTransactions::read),
  WANT_TRANSACTIONS(Lane.BULK, WantTransactions::read),
  TRANSACTIONS(Lane.BULK, Transactions::read),
  GET_PEERS(Lane.URGENT, _ -> new GetPeers()),
  PEERS(Lane.BULK, Peers::read),
  GET_BLOCKS(Lane.URGENT, GetBlocks::read),
  BLOCKS(Lane.BULK, Blocks::read),
  GET_MISSING(Lane.URGENT, GetMissing::read),
  MISSING(Lane.BULK, Missing::read),
  GET_JUSTIFICATIONS(Lane.URGENT, GetJustifications::read),
  JUSTIFICATIONS(Lane.BULK, Justifications::read),
  GET_STATE(Lane.URGENT, GetState::read),
  STATE(Lane.BULK, StateNodes::read),
  GET_WITNESS(Lane.URGENT, GetWitness::read),
  WITNESS(Lane.BULK, WitnessAnswer::read),
  CHALLENGE(Lane.URGENT, AskEcho::read),
  FOLDED(Lane.URGENT, Folded::read),
  WANTS(Lane.URGENT, Wants::read),
  WANT_VOTES(Lane.URGENT, WantVotes::read),
  WANT_ENTRIES(Lane.URGENT, WantEntries::read),
  KEEP(Lane.BULK, Keep::read),
  KEPT(Lane.BULK, Kept::read),
  KEEP_FOR(Lane.BULK, KeepFor::read),
  GET_KEPT(Lane.URGENT, GetKept::read),
  KEPT_PAGE(Lane.BULK, KeptPage::read);

  private static final Tag[] ALL = values();

  private final Lane lane;
  private final Function<ScaleReader, Message> fields;

  Tag(Lane lane, Function<ScaleReader, Message> fields) {
    this.lane = lane;
    this.fields = fields;
  }

  /**
   * @throws DecodeException if no message has this tag byte
   */
  public static Tag of(int number) {
    if (number >= ALL.length) {
      throw new DecodeException("no message has tag " + number);
    }
    return ALL[number];
  }

  public Lane lane() {
    return lane;
  }

  public boolean mayTravelIn(Lane used) {
    return used == lane || this == ANNOUNCE;
  }

  public boolean isAnswer() {
    return ordinal() >= BLOCKS.ordinal() && ordinal() <= WITNESS.ordinal() && lane == Lane.BULK;
  }

  Message readFields(ScaleReader in) {
    return fields.apply(in);
  }
}
