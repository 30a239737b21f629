package lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Transaction;
import lab.network.RpcClient;
import lab.network.RpcFailure;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Submits transactions and waits for their finality. Until some node accepts one, the same bytes go
 * to the next node, no sooner than the last one has asked. Only "invalid" and "usurped" say that it
 * will never be finalized (R2.1).
 */
public final class Wallet implements AutoCloseable {
  /**
   * What the wallet does when it loses the watch of an accepted transaction, or is told dropped.
   */
  public enum Resending {
    /** It relies on the node that accepted, so that a transaction which that node loses is lost. */
    NEVER,

    /** It sends the transaction to the next node, which hides any such loss. */
    UNTIL_FINAL
  }

  /** What the wallet does when a node refuses a transaction. */
  public enum OnRefusal {
    RETRY,

    /**
     * It never sends it again, unless an earlier node may have it: only the same bytes can then
     * tell whether the nonce is spent.
     */
    GIVE_UP
  }

  /** How the wallet learns that a transaction is final. */
  public enum Awaited {
    WATCH,

    /** R6.3. No answer tells of acceptance, so the bytes are sent again until one decides them. */
    RECEIPT
  }

  private static final int USURPED = 4007;
  private static final long FIRST_RETRY_MILLIS = 50;
  private static final long LAST_RETRY_MILLIS = 5_000;

  private final List<Endpoint> endpoints;
  private final Resending resending;
  private final OnRefusal onRefusal;
  private final Awaited awaited;

  private final Map<Hash, Ticket> open = new ConcurrentHashMap<>();

  /** Tickets that no node is watching just now. */
  private final Map<Hash, Ticket> unwatched = new ConcurrentHashMap<>();

  private volatile boolean closed;

  public Wallet(List<Endpoint> endpoints, Resending resending) {
    this(endpoints, resending, OnRefusal.RETRY);
  }

  public Wallet(List<Endpoint> endpoints, Resending resending, OnRefusal onRefusal) {
    this(endpoints, resending, onRefusal, Awaited.WATCH);
  }

  public Wallet(
      List<Endpoint> endpoints, Resending resending, OnRefusal onRefusal, Awaited awaited) {
    this.awaited = awaited;
    this.resending = resending;
    this.onRefusal = onRefusal;
    this.endpoints = List.copyOf(endpoints);
  }

  /** The same {@code route} picks the same node, so one sender's transactions stay together. */
  public Ticket send(Transaction transaction, int route, long intendedMillis) {
    Ticket ticket = new Ticket(transaction, intendedMillis);
    open.put(transaction.hash(), ticket);
    submit(ticket, route, FIRST_RETRY_MILLIS);
    return ticket;
  }

  public int outstanding() {
    return open.size();
  }

  /**
   * For a transaction found in a finalized block. This settles it only once its watch is lost,
   * since a node refuses to watch again what it finalized long ago.
   */
  public void found(Hash transaction, Ticket.Notice notice) {
    Ticket ticket = open.get(transaction);
    if (ticket != null) {
      ticket.foundIn(notice);
      if (unwatched.containsKey(transaction)) {
        settle(ticket, notice);
      }
    }
  }

  /** Stops retrying. */
  @Override
  public void close() {
    closed = true;
  }

  private void settle(Ticket ticket, Ticket.Notice notice) {
    ticket.settle(notice);
    open.remove(ticket.transaction().hash());
    unwatched.remove(ticket.transaction().hash());
  }

  private void submit(Ticket ticket, int route, long retryMillis) {
    if (!closed && ticket.notice() == null) {
      Endpoint endpoint = endpoints.get(Math.floorMod(route, endpoints.size()));
      Attempt attempt = new Attempt(ticket, ticket.watchAt(endpoint.name()), route, retryMillis);
      String hex = Hex.encode(ticket.transaction().encode());
      if (awaited == Awaited.RECEIPT) {
        endpoint.rpc().call("tessera_submitAndWait", hex).whenComplete(attempt::answered);
      } else {
        endpoint.rpc().subscribe("author_submitAndWatchExtrinsic", attempt, hex);
      }
    }
  }

  private final class Attempt implements RpcClient.Listener {
    private final Ticket ticket;
    private final Watch watch;
    private final int route;
    private final long retryMillis;

    Attempt(Ticket ticket, Watch watch, int route, long retryMillis) {
      this.ticket = ticket;
      this.watch = watch;
      this.route = route;
      this.retryMillis = retryMillis;
    }

    @Override
    public boolean heard(JsonNode status) {
      boolean isOpen = watch.hear(status);
      ticket.accept(watch);
      if (isOpen) {
        unwatched.remove(ticket.transaction().hash());
      } else if (status.has("finalized")) {
        Hash block = Hash.fromHex(status.get("finalized").asString());
        settle(ticket, new Ticket.Notice(watch.node(), block, watch.untilMillis()));
      } else if (status.has("usurped")
          || (status.isString() && status.asString().equals("invalid"))) {
        fail(status.has("usurped") ? "usurped" : "invalid");
      } else {
        retry(retryMillis);
      }
      return isOpen;
    }

    /** A receipt that is another transaction's, or has no outcome, is no notice. */
    void answered(JsonNode receipt, @Nullable Throwable thrown) {
      if (thrown != null && RpcFailure.of(thrown).code() != USURPED) {
        lost(RpcFailure.of(thrown));
        return;
      }
      watch.end();
      if (thrown != null) {
        fail("usurped");
      } else if (receipt
              .path("transaction")
              .asString()
              .equals(ticket.transaction().hash().toString())
          && !receipt.path("outcome").asString("unknown").equals("unknown")) {
        Hash block = Hash.fromHex(receipt.requiredAt("/block/hash").asString());
        settle(ticket, new Ticket.Notice(watch.node(), block, watch.untilMillis()));
      } else {
        fail("wrong receipt");
      }
    }

    @Override
    public void lost(RpcFailure why) {
      watch.fail(why);
      if (onRefusal == OnRefusal.GIVE_UP
          && watch.wasRefused()
          && ticket.watches().stream().noneMatch(Watch::mayHaveTaken)) {
        fail(Ticket.REFUSED);
      } else {
        retry(Math.max(retryMillis, why.retryAfterMillis()));
      }
    }

    private void fail(String word) {
      open.remove(ticket.transaction().hash());
      unwatched.remove(ticket.transaction().hash());
      ticket.fail(new Ticket.Failure(watch.node(), word, watch.untilMillis()));
    }

    private void retry(long afterMillis) {
      unwatched.put(ticket.transaction().hash(), ticket);
      if (ticket.found() instanceof Ticket.Notice found) {
        settle(ticket, new Ticket.Notice(found.node(), found.block(), System.currentTimeMillis()));
      }
      boolean wasAccepted = !watch.updates().isEmpty();
      if (wasAccepted && resending == Resending.NEVER) {
        return;
      }
      long nextMillis = Math.min(2 * retryMillis, LAST_RETRY_MILLIS);
      CompletableFuture.delayedExecutor(afterMillis, MILLISECONDS)
          .execute(() -> submit(ticket, route + 1, nextMillis));
    }
  }
}
