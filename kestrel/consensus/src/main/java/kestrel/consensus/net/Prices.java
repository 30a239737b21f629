package kestrel.consensus.net;

import kestrel.codec.Body;
import kestrel.codec.Transaction;
import kestrel.codec.wire.Announce;
import kestrel.codec.wire.AskEcho;
import kestrel.codec.wire.Blocks;
import kestrel.codec.wire.Folded;
import kestrel.codec.wire.GetBlocks;
import kestrel.codec.wire.GetJustifications;
import kestrel.codec.wire.GetMissing;
import kestrel.codec.wire.GetPeers;
import kestrel.codec.wire.GetState;
import kestrel.codec.wire.GetWitness;
import kestrel.codec.wire.HaveTransactions;
import kestrel.codec.wire.Heartbeats;
import kestrel.codec.wire.Hello;
import kestrel.codec.wire.Justifications;
import kestrel.codec.wire.Message;
import kestrel.codec.wire.Missing;
import kestrel.codec.wire.Peers;
import kestrel.codec.wire.Request;
import kestrel.codec.wire.StateNodes;
import kestrel.codec.wire.Status;
import kestrel.codec.wire.Transactions;
import kestrel.codec.wire.Votes;
import kestrel.codec.wire.WantTransactions;
import kestrel.codec.wire.WitnessAnswer;

/**
 * What peers are charged (N4). The prices are round estimates and not readings of a clock, so the
 * same events give the same debts. Unless it says otherwise, one is in {@link Budget#WORK}.
 */
final class Prices {
  private static final long MICROSECOND = 1000;
  private static final long MILLISECOND = 1000 * MICROSECOND;

  private static final long MESSAGE = 30 * MICROSECOND;
  private static final long BYTE = 4;

  /** An entry of a list, which is allocated, and hashed or looked up. */
  private static final long ITEM = MICROSECOND;

  static final long SIGNATURE = 60 * MICROSECOND;

  /** The handshake, the greeting and the offer of the pool. */
  static final long CONNECTION = 2 * MILLISECOND;

  /** A header that did not become live. It may be kept, and looked at whenever F moves. */
  static final long IDLE_HEADER = 2 * MILLISECOND;

  /** By going back and forth between sets, a peer has all votes sent to it again. */
  static final long GOING_BACK = 50 * MILLISECOND;

  /** Breaking a rule of N4. An address can afford two in a row, and then one in ten seconds. */
  static final long OFFENCE = 1900 * MILLISECOND;

  private Prices() {}

  /** Decoding the message and going through it. */
  static long ofReading(Message message, int bytes) {
    return MESSAGE + bytes * BYTE + itemsIn(message) * ITEM;
  }

  /** A body's part in {@link #ofReading}. */
  static long ofReading(Body body) {
    return body.encodedLength() * BYTE + body.size() * ITEM;
  }

  /** In {@link Budget#ANSWERS}: reading the disk or executing, however short the answer is. */
  static long ofAnswering(Request request) {
    return switch (request) {
      case GetBlocks get -> (long) get.count() << 12;
      case GetJustifications _, GetState _ -> 64 << 10;
      case GetMissing _ -> 1 << 20;
      case GetWitness _ -> 50 << 20;
    };
  }

  /** In {@link Budget#REFUSALS}. */
  static long ofValidating(Transaction transaction) {
    return 1L + transaction.encodedLength() / 1024;
  }

  /** A Status sets off a look at every peer, and addresses one at the whole address book. */
  private static long itemsIn(Message message) {
    return switch (message) {
      case Status _ -> 100;
      case GetPeers _, Peers _ -> 1000;
      case Hello hello -> hello.proofs().size();
      case Announce announce -> announce.entries() == null ? 0 : announce.entries().size();
      case Votes votes -> votes.signatures().size();
      case Heartbeats batch -> batch.heartbeats().size();
      case Folded folded -> 10L * folded.challenges().size();
      case HaveTransactions offer -> offer.shortIds().size();
      case WantTransactions want -> want.shortIds().size();
      case Transactions batch -> batch.transactions().size();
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
          GetState _,
          GetWitness _,
          StateNodes _,
          WitnessAnswer _ ->
          0;
    };
  }
}
