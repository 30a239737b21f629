package kestrel.engine.peers;

import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Claims;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.GetState;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Ping;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Roll;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.StateNodes;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantEntries;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;
import kestrel.protocol.wire.WitnessAnswer;
import kestrel.protocol.wire.Words;

/**
 * What peers are charged (N4). The prices are round estimates and not readings of a clock, so the
 * same events give the same debts. Unless it says otherwise, one is in {@link Budget#WORK}.
 */
public final class Prices {
  private static final long MICROSECOND = 1000;
  private static final long MILLISECOND = 1000 * MICROSECOND;

  private static final long MESSAGE = 30 * MICROSECOND;
  private static final long BYTE = 4;

  /** An entry of a list, which is allocated, and hashed or looked up. */
  private static final long ITEM = MICROSECOND;

  public static final long SIGNATURE = 60 * MICROSECOND;

  /** The handshake, the greeting and the offer of the pool. */
  static final long CONNECTION = 2 * MILLISECOND;

  /** A header that did not become live. It may be kept, and looked at whenever F moves. */
  public static final long IDLE_HEADER = 2 * MILLISECOND;

  /** By going back and forth between sets, a peer has all votes sent to it again. */
  public static final long GOING_BACK = 50 * MILLISECOND;

  /** Breaking a rule of N4. An address can afford two in a row, and then one in ten seconds. */
  static final long OFFENCE = 1900 * MILLISECOND;

  private Prices() {}

  /** Decoding the message and going through it. */
  public static long ofReading(Message message, int bytes) {
    return MESSAGE + bytes * BYTE + itemsIn(message) * ITEM;
  }

  /** A body's part in {@link #ofReading}. */
  public static long ofReading(Body body) {
    return body.encodedLength() * BYTE + body.size() * ITEM;
  }

  /** In {@link Budget#ANSWERS}: reading the disk or executing, however short the answer is. */
  public static long ofAnswering(Request request) {
    return switch (request) {
      case GetBlocks get -> (long) get.count() << 12;
      case GetJustifications _, GetState _ -> 64 << 10;
      case GetMissing _ -> 1 << 20;
      case GetWitness _ -> 50 << 20;
    };
  }

  /** In {@link Budget#REFUSALS} and the budgets for copies. */
  public static long ofValidating(Transaction transaction) {
    return 1L + transaction.encodedLength() / 1024;
  }

  /** A Status sets off a look at every peer, and addresses one at the whole address book. */
  private static long itemsIn(Message message) {
    return switch (message) {
      case Status _, Wants _, Route _, Tree _ -> 100;
      case WantVotes _, WantEntries _ -> 2000;
      case GetPeers _, Peers _ -> 1000;
      case Hello hello -> hello.proofs().size();
      case Announce announce -> announce.entries() == null ? 0 : announce.entries().size();
      case Votes votes -> votes.signatures().size();
      case Heartbeats batch -> batch.heartbeats().size();
      case Ping _ -> 50;
      case Words batch -> 10L * batch.words().size();
      case Roll roll -> 100L + roll.values().size();
      case Claims claims -> 100L * claims.asks().size();
      case Folded folded -> 10L * folded.challenges().size();
      case HaveTransactions offer -> offer.shortIds().size();
      case WantTransactions want -> want.shortIds().size();
      case Transactions batch -> batch.transactions().size();
      case KeepFor keep -> keep.transactions().size();
      case Kept kept -> kept.transactions().size();
      case KeptPage page -> page.transactions().size();
      case KeptOf kept -> kept.transactions().size();
      case GetMissing get -> get.indices().size();
      case GetBlocks get -> get.count();
      case Missing missing -> missing.transactions().size();
      case Justifications answer -> answer.items().size();
      case Blocks answer ->
          answer.items().stream()
              .mapToLong(item -> 1 + (item.body() == null ? 0 : item.body().size()))
              .sum();
      case AskEcho _,
          GetJustifications _,
          GetKept _,
          GetKeptOf _,
          GetState _,
          GetWitness _,
          StateNodes _,
          WitnessAnswer _ ->
          0;
    };
  }
}
