package kestrel.rpc;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.metadata.EventRecords;
import kestrel.protocol.scale.DecodeException;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Encoded;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import org.jspecify.annotations.Nullable;

/**
 * Accounts' finalized events, a page at a time (R6.4).
 *
 * <p>The client holds the cursor and asks for each page, so the node remembers no feed, buffers
 * nothing for a slow one, and serves each within its address's share and rate. A call that finds
 * nothing new waits, on no thread, and is made again when F moves.
 */
final class EventFeed {
  static final int MAX_SET_ACCOUNTS = 10_000;
  private static final int MAX_SOURCES = 128;
  private static final int MAX_EVENTS = 1_000;
  private static final long SET_ROOM_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 16, 256 << 20);

  /** A page ends with the block during which it has taken this long. */
  private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A call that waits reads its blocks again each time, so it waits only this near to F. */
  private static final int MAX_BLOCKS_REREAD = 8;

  private static final int MAX_RECORD_BYTES = 128 << 10;

  /** More than a record grows by as JSON, with its block and its transaction. */
  private static final int JSON_GROWTH = 16;

  private final ChainView view;
  private final EventReader events;
  private final LongSupplier presentSlot;
  private final Executor afterSlot;
  private final int pageBytes;
  private final AccountSets sets = new AccountSets(SET_ROOM_BYTES, System::nanoTime);

  /** Completes when F has passed {@link #newsAfter}, or after a slot. Null while nothing waits. */
  private @Nullable CompletableFuture<Boolean> news;

  private long newsAfter;

  EventFeed(
      ChainView view,
      EventReader events,
      LongSupplier presentSlot,
      Executor afterSlot,
      int answerBytes) {
    this.view = view;
    this.events = events;
    this.presentSlot = presentSlot;
    this.afterSlot = afterSlot;
    this.pageBytes = Math.min(MAX_RECORD_BYTES, answerBytes / JSON_GROWTH);
  }

  void addTo(Methods methods) {
    methods.add("tessera_events", this::page);
    methods.add(
        "tessera_accountSet",
        arguments ->
            sets.define(
                new AccountSet(arguments.listOf(0, MAX_SET_ACCOUNTS, Ss58::account)),
                arguments.address()));
  }

  private Encoded page(Arguments arguments) {
    List<AccountSet> followed = followedIn(arguments);
    long limit = arguments.has(2) ? Math.max(1, arguments.number(2, MAX_EVENTS)) : MAX_EVENTS;
    long finalized = view.caughtUp().finalized().number();
    if (!arguments.has(1)) {
      view.requireKeepingUp(presentSlot.getAsLong());
      return new Scan(followed, new EventCursor(finalized + 1, 0), limit).page(finalized);
    }
    EventCursor from =
        arguments.isNumber(1)
            ? new EventCursor(arguments.number(1, 0xffff_ffffL), 0)
            : arguments.parsed(1, EventCursor::parse);
    Scan scan = new Scan(followed, from.block() == 0 ? from.nextBlock() : from, limit);
    scan.readTo(finalized);
    if (scan.count == 0 && scan.next.block() > finalized) {
      if (from.block() > finalized) {
        view.requireKeepingUp(presentSlot.getAsLong());
      }
      if (finalized - from.block() < MAX_BLOCKS_REREAD) {
        arguments.waitBriefly(newsAfter(finalized));
      }
    }
    return scan.page(finalized);
  }

  private List<AccountSet> followedIn(Arguments arguments) {
    List<String> ids = new ArrayList<>();
    List<Key> accounts = new ArrayList<>();
    arguments.listOf(
        0,
        MAX_SOURCES,
        text ->
            text.startsWith(AccountSets.PREFIX)
                ? ids.add(
                    AccountSets.PREFIX + Hash.fromHex(text.substring(AccountSets.PREFIX.length())))
                : accounts.add(Ss58.account(text)));
    List<AccountSet> followed = new ArrayList<>(ids.isEmpty() ? List.of() : sets.find(ids));
    if (!accounts.isEmpty()) {
      followed.add(new AccountSet(accounts));
    }
    return followed;
  }

  private CompletableFuture<?> newsAfter(long finalized) {
    CompletableFuture<Boolean> next;
    synchronized (this) {
      if (news == null) {
        CompletableFuture<Boolean> fresh = new CompletableFuture<>();
        afterSlot.execute(() -> wake(fresh));
        news = fresh;
        newsAfter = finalized;
      }
      newsAfter = Math.min(newsAfter, finalized);
      next = news;
    }
    // F may have moved during the scan.
    wakeIfFinalityMoved();
    return next;
  }

  void wakeIfFinalityMoved() {
    CompletableFuture<Boolean> due;
    synchronized (this) {
      due = view.standing().finalized().number() > newsAfter ? news : null;
    }
    if (due != null) {
      wake(due);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A later one has its own timer.
  private void wake(CompletableFuture<Boolean> due) {
    synchronized (this) {
      news = news == due ? null : news;
    }
    due.complete(true);
  }

  /** The making of one page. */
  private final class Scan {
    int count;
    EventCursor next;

    private final StringBuilder json = new StringBuilder("{\"events\":[");
    private final List<AccountSet> followed;
    private final long limit;
    private int bytes;

    Scan(List<AccountSet> followed, EventCursor from, long limit) {
      this.followed = followed;
      this.next = from;
      this.limit = limit;
    }

    /** What is wrong with a block is told only to a call that begins there. */
    void readTo(long finalized) {
      long first = next.block();
      long startNanos = System.nanoTime();
      while (next.block() <= finalized
          && !isFull()
          && (next.block() == first || System.nanoTime() - startNanos < PAGE_NANOS)) {
        int before = json.length();
        try {
          readBlock();
        } catch (RpcError error) {
          if (next.block() == first) {
            throw error;
          }
          json.setLength(before);
          return;
        }
      }
    }

    private boolean isFull() {
      return count >= limit || bytes >= pageBytes;
    }

    private void readBlock() {
      long number = next.block();
      BlockEvents block = events.ofFinalized(number);
      if (block == null) {
        throw Errors.noEvents(number);
      }
      try {
        next = read(block);
      } catch (DecodeException _) {
        throw RpcError.internal(
            "the events of block " + number + " are not as its program's metadata describes");
      }
    }

    private EventCursor read(BlockEvents block) {
      if (!(block.records instanceof EventRecords records)) {
        throw new DecodeException("no description");
      }
      int[] starts = records.accountStarts();
      BitSet found = new BitSet();
      for (AccountSet set : followed) {
        set.findAll(
            block.fingerprints,
            records.bytes(),
            starts,
            start -> found.set(records.recordAt(start)));
      }
      for (int record = found.nextSetBit(next.record());
          record >= 0;
          record = found.nextSetBit(record + 1)) {
        if (isFull()) {
          return new EventCursor(next.block(), record);
        }
        add(block, records, record);
      }
      return next.nextBlock();
    }

    private void add(BlockEvents block, EventRecords records, int record) {
      int index = records.transactionOf(record);
      boolean isSent = index != EventRecords.OF_BLOCK && index < block.hashes().size();
      json.append(count == 0 ? "{" : ",{");
      json.append("\"id\":\"").append(new EventCursor(next.block(), record));
      json.append("\",\"block\":").append(block.name).append(",\"transaction\":");
      json.append(isSent ? "\"" + block.hashes().get(index) + "\"," : "null,");
      records.event(record).writeJson(json, Ss58::of);
      json.append('}');
      count++;
      bytes += records.lengthOf(record);
    }

    Encoded page(long finalized) {
      json.append("],\"next\":\"").append(next).append("\",\"finalized\":").append(finalized);
      return Encoded.ofJson(json.append('}').toString());
    }
  }
}
