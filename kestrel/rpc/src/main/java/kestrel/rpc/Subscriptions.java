package kestrel.rpc;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.chain.ChainHead;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.Shares;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Justification;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Encoded;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.Subscription;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The subscriptions that follow the chain (R2). Each subscriber remembers what it was last told and
 * works out the difference, so it does not matter how many changes one call of {@link #advance}
 * covers.
 */
final class Subscriptions {
  private static final Logger log = LoggerFactory.getLogger(Subscriptions.class);
  private static final int MAX_WATCHED_BYTES = 64 << 20;

  private final ChainView view;
  private final StateMethods state;
  private final Shares watchedBytes = new Shares(MAX_WATCHED_BYTES);

  private final Audience<Subscriber> audience = new Audience<>(System::nanoTime);

  /** Within an address too, those who only want blocks never wait for all of others' reads. */
  private enum Topic {
    BLOCKS,
    STATE
  }

  private record Group(String address, Topic topic) {}

  Subscriptions(ChainView view, StateMethods state) {
    this.view = view;
    this.state = state;
  }

  void addTo(Methods methods) {
    Methods.Feed heads =
        (client, to) -> start(client, Topic.BLOCKS, to, new OnChange(to, JsonShapes::header));
    add(methods, "chain_subscribeNewHeads", "chain_newHead", heads);
    add(methods, "chain_subscribeNewHead", "chain_newHead", heads);
    add(methods, "chain_subscribeAllHeads", "chain_allHead", heads);
    add(
        methods,
        "chain_subscribeFinalizedHeads",
        "chain_finalizedHead",
        (client, to) -> start(client, Topic.BLOCKS, to, new EachFinalized(to, JsonShapes::header)));
    add(
        methods,
        "grandpa_subscribeJustifications",
        "grandpa_justifications",
        (client, to) ->
            start(client, Topic.BLOCKS, to, new EachFinalized(to, this::justification)));
    add(
        methods,
        "state_subscribeRuntimeVersion",
        "state_runtimeVersion",
        (client, to) ->
            Errors.onceCaughtUp(
                () -> start(client, Topic.STATE, to, new OnChange(to, state::version))));
    add(methods, "state_subscribeStorage", "state_storage", this::startStorage);
  }

  /**
   * Returns early if the view moves on, and must then be called again. Gives the number of the last
   * finalized block that all subscribers are done with.
   */
  long advance() {
    ChainHead now = view.standing();
    audience.tellAll(Subscriber::advance, () -> !now.equals(view.standing()));
    return audience.members().stream()
        .mapToLong(subscriber -> subscriber.reached)
        .reduce(now.finalized().number(), Math::min);
  }

  private static void add(
      Methods methods, String subscribe, String notification, Methods.Feed feed) {
    methods.addFeed(subscribe, subscribe.replace("subscribe", "unsubscribe"), notification, feed);
  }

  private Runnable startStorage(Arguments arguments, Subscription to) {
    List<byte[]> keys = arguments.listOfBytes(0, StateMethods.MAX_KEYS);
    WatchedValues watched = new WatchedValues(keys, watchedBytes, arguments.address());
    Consumer<ChainHead> feed =
        _ ->
            watched
                .changesIn(view.at(null, head -> state.values(head, keys)))
                .map(state.results()::changes)
                .ifPresent(to::send);
    Runnable stop = join(arguments.address(), Topic.STATE, new Subscriber(to, feed));
    return () -> {
      stop.run();
      watched.release();
    };
  }

  private Runnable start(
      Arguments arguments, Topic topic, Subscription to, Consumer<ChainHead> feed) {
    return join(arguments.address(), topic, new Subscriber(to, feed));
  }

  private Runnable join(String address, Topic topic, Subscriber subscriber) {
    Group group = new Group(address, topic);
    audience.add(group, subscriber);
    subscriber.advance();
    return () -> audience.remove(group, subscriber);
  }

  private @Nullable String justification(Header block) {
    Justification justification = view.store().blocks().justification(block.hash());
    return justification == null ? null : Hex.encode(justification.encode());
  }

  private final class Subscriber {
    private final Subscription to;
    private final Consumer<ChainHead> feed;
    private volatile long reached = view.standing().finalized().number();

    Subscriber(Subscription to, Consumer<ChainHead> feed) {
      this.to = to;
      this.feed = feed;
    }

    /** The standing is read under the lock, or two threads could tell it out of order. */
    synchronized void advance() {
      ChainHead now = view.standing();
      try {
        if (now.caughtUp()) {
          feed.accept(now);
        }
      } catch (RuntimeException e) {
        log.warn("Dropping a subscriber whose feed failed: {}", e.toString());
        to.abandon(e);
      }
      reached = now.finalized().number();
    }
  }

  /** Asks one thing of each new head, and tells the answer if it is new. */
  private final class OnChange implements Consumer<ChainHead> {
    private final Subscription to;
    private final Function<Header, @Nullable Object> question;

    private @Nullable Hash told;

    OnChange(Subscription to, Function<Header, @Nullable Object> question) {
      this.to = to;
      this.question = question;
    }

    @Override
    public void accept(ChainHead now) {
      Object answer = view.at(null, question);
      if (answer == null) {
        return;
      }
      Encoded encoded = Encoded.of(answer);
      Hash before = told;
      told = encoded.hash();
      if (!Objects.equals(told, before)) {
        to.send(encoded);
      }
    }
  }

  private final class EachFinalized implements Consumer<ChainHead> {
    private final Subscription to;
    private final Function<Header, @Nullable Object> form;
    private long next = -1;

    EachFinalized(Subscription to, Function<Header, @Nullable Object> form) {
      this.to = to;
      this.form = form;
    }

    @Override
    public void accept(ChainHead now) {
      long last = now.finalized().number();
      for (next = next < 0 ? last : next; next <= last; next++) {
        Object result = form.apply(view.finalizedHeader(next));
        if (result != null) {
          to.send(result);
        }
      }
    }
  }
}
