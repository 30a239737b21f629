package kestrel.pair.link;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.pair.partner.RemoteKeys;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.stake.Statement;
import kestrel.protocol.stake.StatementSigner;
import kestrel.protocol.wire.Address;
import kestrel.transport.Identity;
import kestrel.transport.SignerChannel;
import org.jspecify.annotations.Nullable;

/** A node's connection to its signer, made again whenever it ends (G1). Any thread may call it. */
public final class SignerLink implements StatementSigner, AutoCloseable {
  /** Enough for the votes of all the keys to reach the engine together. */
  private static final int MAX_BATCH = 2048;

  /** Either why there is no connection, or what the signer last said on it. */
  public record Reach(@Nullable String trouble, SignerMessage.@Nullable Pair pair) {}

  private record Open(long number, SignerChannel channel) {}

  private final Identity identity;
  private final Address address;
  private final Key pinned;
  private final Header genesis;
  private final Map<Long, CompletableFuture<Optional<Signature>>> asked = new ConcurrentHashMap<>();
  private final AtomicInteger statements = new AtomicInteger();
  private volatile @Nullable Open open;
  private volatile Reach reach = new Reach("it has not been dialled yet", null);
  private volatile boolean isClosed;

  public SignerLink(Identity identity, Address address, Key pinned, Header genesis) {
    this.identity = identity;
    this.address = address;
    this.pinned = pinned;
    this.genesis = genesis;
  }

  /** Both listeners are called on the link's own thread. */
  public void start(Consumer<Event> events, Consumer<Reach> changes) {
    Thread.ofPlatform().name("signer-link").daemon().start(() -> keepConnected(events, changes));
  }

  public Reach reach() {
    return reach;
  }

  /** What was meant for an earlier connection knew nothing of this one's run and bans. */
  public void send(Effect.TellSigner effect) {
    if (open instanceof Open(long number, SignerChannel channel) && number == effect.connection()) {
      channel.send(effect.message());
    }
  }

  /** G9. It waits at most T. */
  @Override
  public Optional<Signature> sign(Key key, Statement statement) {
    if (!(open instanceof Open(_, SignerChannel channel))) {
      return Optional.empty();
    }
    long id = RemoteKeys.FIRST_DRIVER_ID + (statements.getAndIncrement() & Integer.MAX_VALUE);
    CompletableFuture<Optional<Signature>> answer = new CompletableFuture<>();
    asked.put(id, answer);
    channel.send(new SignerMessage.Sign(id, key, statement.message(genesis.hash())));
    long waitMillis = genesis.params().gossipMillis();
    answer.completeOnTimeout(Optional.empty(), waitMillis, TimeUnit.MILLISECONDS).join();
    asked.remove(id);
    return answer.join();
  }

  @Override
  public void close() {
    isClosed = true;
    if (open instanceof Open(_, SignerChannel channel)) {
      channel.close();
    }
  }

  private void keepConnected(Consumer<Event> events, Consumer<Reach> changes) {
    for (long number = 0; !isClosed; number++) {
      try (SignerChannel channel =
          SignerChannel.dial(identity, address, pinned, genesis.params())) {
        open = new Open(number, channel);
        while (!isClosed) {
          events.accept(
              new Event.FromSigner(
                  number,
                  forEngine(
                      channel.receive(MAX_BATCH, SignerMessage.maxBytes(genesis.params())),
                      changes)));
        }
      } catch (IOException e) {
        if (open != null) {
          open = null;
          events.accept(new Event.SignerLost());
        }
        note(new Reach(e.toString(), null), changes);
      }
      try {
        Thread.sleep(genesis.params().gossipMillis() / 2);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private List<SignerMessage> forEngine(List<SignerMessage> messages, Consumer<Reach> changes)
      throws IOException {
    List<SignerMessage> rest = new ArrayList<>();
    for (SignerMessage message : messages) {
      switch (message) {
        case SignerMessage.Keys keys when !keys.genesisHash().equals(genesis.hash()) ->
            throw new IOException("it signs for another chain, " + keys.genesisHash());
        case SignerMessage.Keys keys when !keys.offersClaims() ->
            throw new IOException("it is too old for this node. Upgrade the signer");
        case SignerMessage.Pair pair -> {
          note(new Reach(null, pair), changes);
          rest.add(pair);
        }
        case SignerMessage.Signed(long id, Signature signature)
            when asked.get(id) instanceof CompletableFuture<Optional<Signature>> answer ->
            answer.complete(Optional.ofNullable(signature));
        default -> rest.add(message);
      }
    }
    return rest;
  }

  private void note(Reach now, Consumer<Reach> changes) {
    if (!isClosed && !now.equals(reach)) {
      reach = now;
      changes.accept(now);
    }
  }
}
