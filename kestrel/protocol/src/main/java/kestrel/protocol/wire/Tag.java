package kestrel.protocol.wire;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;

/** The table of N2. */
public enum Tag {
  HELLO(0, Lane.URGENT, Hello::read),
  STATUS(1, Lane.URGENT, Status::read),
  ANNOUNCE(2, Lane.URGENT, Announce::read),
  VOTES(3, Lane.URGENT, Votes::read),
  HEARTBEATS(4, Lane.URGENT, Heartbeats::read),
  HAVE_TRANSACTIONS(5, Lane.BULK, HaveTransactions::read),
  WANT_TRANSACTIONS(6, Lane.BULK, WantTransactions::read),
  TRANSACTIONS(7, Lane.BULK, Transactions::read),
  GET_PEERS(8, Lane.URGENT, _ -> new GetPeers()),
  PEERS(9, Lane.BULK, Peers::read),
  GET_BLOCKS(10, Lane.URGENT, GetBlocks::read),
  BLOCKS(11, Lane.BULK, Blocks::read),
  GET_MISSING(12, Lane.URGENT, GetMissing::read),
  MISSING(13, Lane.BULK, Missing::read),
  GET_JUSTIFICATIONS(14, Lane.URGENT, GetJustifications::read),
  JUSTIFICATIONS(15, Lane.BULK, Justifications::read),
  GET_STATE(16, Lane.URGENT, GetState::read),
  STATE(17, Lane.BULK, StateNodes::read),
  GET_WITNESS(18, Lane.URGENT, GetWitness::read),
  WITNESS(19, Lane.BULK, WitnessAnswer::read),
  CHALLENGE(20, Lane.URGENT, AskEcho::read),
  FOLDED(21, Lane.URGENT, Folded::read),
  WANTS(22, Lane.URGENT, Wants::read),
  WANT_VOTES(23, Lane.URGENT, WantVotes::read),
  WANT_ENTRIES(24, Lane.URGENT, WantEntries::read),
  KEPT(26, Lane.BULK, Kept::read),
  KEEP_FOR(27, Lane.BULK, KeepFor::read),
  GET_KEPT(28, Lane.URGENT, GetKept::read),
  KEPT_PAGE(29, Lane.BULK, KeptPage::read),
  GET_KEPT_OF(30, Lane.URGENT, GetKeptOf::read),
  KEPT_OF(31, Lane.BULK, KeptOf::read),
  CLAIMS(32, Lane.URGENT, Claims::read),
  ROUTE(36, Lane.URGENT, Route::read),
  ROLL(37, Lane.URGENT, Roll::read),
  WORDS(38, Lane.URGENT, Words::read),
  PING(39, Lane.URGENT, Ping::read),
  TREE(40, Lane.URGENT, Tree::read);

  private static final Map<Integer, Tag> BY_NUMBER =
      Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(Tag::number, tag -> tag));

  private final int number;
  private final Lane lane;
  private final Function<ScaleReader, Message> fields;

  Tag(int number, Lane lane, Function<ScaleReader, Message> fields) {
    this.number = number;
    this.lane = lane;
    this.fields = fields;
  }

  /**
   * @throws DecodeException if no message has this tag byte
   */
  public static Tag of(int number) {
    Tag tag = BY_NUMBER.get(number);
    if (tag == null) {
      throw new DecodeException("no message has tag " + number);
    }
    return tag;
  }

  /** The message's first byte. */
  public int number() {
    return number;
  }

  public Lane lane() {
    return lane;
  }

  public boolean mayTravelIn(Lane used) {
    return used == lane || this == ANNOUNCE;
  }

  public boolean isAnswer() {
    return number >= BLOCKS.number && number <= WITNESS.number && lane == Lane.BULK;
  }

  Message readFields(ScaleReader in) {
    return fields.apply(in);
  }
}
