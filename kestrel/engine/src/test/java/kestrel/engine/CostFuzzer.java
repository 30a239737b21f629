package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.AwaitedAnswers;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.TokenBucket;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;

/**
 * One run in which two strangers and a member attack a real engine, through the real decoders,
 * while honest peers finalize a block in every slot.
 *
 * <p>An input's cost is all that follows from it, in bytes: those allocated, sent and stored, and a
 * fixed number for each effect. Allocation stands in for time, so a busy machine changes nothing.
 * An input may cost a multiple of its size. The excess comes out of a small reserve, since a short
 * id does stand for a long transaction. The run fails if that runs out, if finality falls behind,
 * or if an honest peer is paused or dropped.
 */
final class CostFuzzer {
  private static final long COST_PER_INPUT = 32 << 10;
  private static final long COST_PER_BYTE = 32;
  private static final long COST_OF_EFFECT = 1 << 10;
  private static final long RESERVE = 64 << 20;
  private static final long RESERVE_PER_SECOND = 32 << 20;
  private static final int HONEST_PEERS = 20;
  private static final int HONEST_MEMBERS = 3;
  private static final int ROGUES = 3;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** What the transport would keep for a hostile connection. */
  private static final class Rogue {
    final PeerId id;
    final AwaitedAnswers awaited = new AwaitedAnswers();
    final Queue<Request> asked = new ArrayDeque<>();
    long pausedUntilMillis;

    Rogue(PeerId id) {
      this.id = id;
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PeerStory bench = new PeerStory(50);
  private final Adversary adversary;
  private final TokenBucket reserve = new TokenBucket(RESERVE_PER_SECOND, RESERVE, 0);
  private final List<PeerId> honest = new ArrayList<>();
  private final Map<Integer, Rogue> rogues = new LinkedHashMap<>();
  private final Map<Hash, Block> chain = new HashMap<>();
  private final Map<String, Long> excessInSlot = new TreeMap<>();
  private Header tip = bench.genesis;
  private long inputs;

  CostFuzzer(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.adversary = new Adversary(bench, random);
    for (int i = 0; i < HONEST_PEERS; i++) {
      honest.add(
          i < HONEST_MEMBERS
              ? bench.greetedPeer(Origin.named("shared"), bench.members.get(i))
              : bench.greetedPeer());
    }
    bench.handle(new Event.Pooled(RankedTransaction.equally(List.of(adversary.large)), false));
  }

  /** Returns how many hostile messages the engine was given. */
  long run(int slots) {
    for (long slot = 1; slot <= slots; slot++) {
      excessInSlot.clear();
      extendChain(slot);
      while (bench.now() < (slot + 1) * PeerStory.SLOT_MILLIS) {
        attack();
        for (int steps = adversary.upTo(100); steps > 0; steps--) {
          meter("the passing of time", 0, () -> bench.pass(10));
        }
      }
      assertThat(bench.engine.consensus().checkpoint().header())
          .as("what is final, with seed %d", seed)
          .isEqualTo(tip);
    }
    return inputs;
  }

  /**
   * Chance seldom plays this, whose cost comes late: strangers each leave dead headers with far-off
   * children, finality takes those parents away, and another stranger then sends only Status.
   */
  void plantHeadersAndThenSendStatus() {
    for (int visit = 0; visit < 20; visit++) {
      repeat(1000, Origin.named("planter" + visit), adversary::plantedHeader);
    }
    extendChain(1);
    meter("the passing of time", 0, () -> bench.pass(1000));
    repeat(1000, Origin.named("idler"), () -> bench.atGenesis);
  }

  private void repeat(int times, Origin origin, Supplier<Message> tactic) {
    Rogue rogue = new Rogue(bench.greetedPeer(origin));
    rogues.put(0, rogue);
    meter("a connection", 1024, () -> {});
    for (int left = times; left > 0 && isRead(rogue); left--) {
      send(rogue, tactic.get());
    }
    hangUp(rogue, false);
  }

  private void attack() {
    int who = random.nextInt(ROGUES);
    if (rogues.containsKey(who) && random.nextInt(10) == 0) {
      hangUp(rogues.get(who), false);
    }
    Rogue rogue = rogues.computeIfAbsent(who, this::connect);
    meter("a connection", 1024, () -> {});
    Supplier<Message> tactic = adversary.tactic();
    for (int left = adversary.upTo(1000); left > 0 && isRead(rogue); left--) {
      Request request = rogue.asked.poll();
      send(rogue, request == null ? tactic.get() : adversary.answer(request));
    }
  }

  /** The first is a member, the second shares the honest peers' address, and the third roams. */
  private Rogue connect(int who) {
    Origin origin = Origin.named(who == 2 ? "host" + random.nextInt(4) : "shared");
    return new Rogue(
        who == 0 ? bench.greetedPeer(origin, adversary.key) : bench.greetedPeer(origin));
  }

  private boolean isRead(Rogue rogue) {
    return rogues.containsValue(rogue) && bench.now() >= rogue.pausedUntilMillis;
  }

  private void send(Rogue rogue, Message message) {
    byte[] bytes = adversary.encode(message);
    inputs++;
    meter(
        message.tag().name(),
        bytes.length,
        () -> {
          try {
            Message decoded = Message.decode(rogue.awaited.screen(bytes));
            bench.handle(new Event.Received(rogue.id, decoded, bytes.length));
          } catch (DecodeException garbled) {
            hangUp(rogue, true);
          }
        });
  }

  private void hangUp(Rogue rogue, boolean garbled) {
    rogues.values().remove(rogue);
    bench.handle(new Event.Disconnected(rogue.id, "it hung up", garbled));
  }

  private void meter(String input, int size, Runnable action) {
    long cost = -THREADS.getCurrentThreadAllocatedBytes();
    action.run();
    for (List<Effect> due = bench.take(Effect.class);
        !due.isEmpty();
        due = bench.take(Effect.class)) {
      for (Effect effect : due) {
        cost += COST_OF_EFFECT + carryOut(effect);
      }
    }
    cost += THREADS.getCurrentThreadAllocatedBytes();
    long excess = Math.max(0, cost - COST_PER_INPUT - size * COST_PER_BYTE);
    excessInSlot.merge(input, excess, Long::sum);
    if (!reserve.take(excess, bench.now())) {
      throw new AssertionError(
          "with seed %d, at %d ms, %s of %d bytes cost %d. The excess in this slot: %s"
              .formatted(seed, bench.now(), input, size, cost, excessInSlot));
    }
  }

  /** Returns how many bytes it sends or stores. */
  private long carryOut(Effect effect) {
    switch (effect) {
      case Effect.Send(PeerId peer, Message message) -> {
        sent(peer, message);
        // Encoding transactions here would count them again, as allocation.
        return message instanceof Transactions batch
            ? new Body(batch.transactions()).encodedLength()
            : message.encode().length;
      }
      case Effect.Store(Block block) -> {
        return block.body().encodedLength();
      }
      case Effect.Pause(PeerId peer, long millis) -> {
        assertThat(honest).as("who is not paused, with seed %d", seed).doesNotContain(peer);
        roguesAt(peer).forEach(rogue -> rogue.pausedUntilMillis = bench.now() + millis);
      }
      case Effect.Disconnect(PeerId peer, String reason, _) -> {
        assertThat(honest).as("%s, with seed %d", reason, seed).doesNotContain(peer);
        rogues.values().removeAll(roguesAt(peer));
      }
      case Effect.Verify verify -> bench.handle(verify.check().run());
      case Effect.Serve serve -> bench.handle(new Event.Served(serve.peer(), 2 << 20));
      case Effect.Dial dial -> bench.handle(new Event.DialFailed(dial.address(), "nobody"));
      case Effect.Execute(Header header) ->
          bench.handle(new Event.Executed(header.hash(), chain.containsKey(header.hash())));
      case Effect.Persist _ -> bench.handle(new Event.Persisted());
      case Effect.Finalize _ -> bench.handle(new Event.Finalized());
      default -> {}
    }
    return 0;
  }

  private void sent(PeerId peer, Message message) {
    if (!(message instanceof Request request)) {
      return;
    }
    for (Rogue rogue : roguesAt(peer)) {
      rogue.awaited.sent(request);
      rogue.asked.add(request);
    }
    if (honest.contains(peer)) {
      bench.hear(peer, honestAnswer(request));
    }
  }

  private Message honestAnswer(Request request) {
    return request instanceof GetBlocks get
            && get.start() instanceof GetBlocks.DownFrom(Hash hash)
            && chain.get(hash) instanceof Block block
        ? new Blocks(get.id(), List.of(new Blocks.Item(block.header(), block.body(), null)))
        : request.emptyAnswer();
  }

  private List<Rogue> roguesAt(PeerId peer) {
    return rogues.values().stream().filter(rogue -> rogue.id.equals(peer)).toList();
  }

  /** An honest author's block, whose body must be fetched, and a round of votes for it. */
  private void extendChain(long slot) {
    int rank =
        AuthorSchedule.authors(bench.genesis, bench.set, bench.genesis, slot)
                .getFirst()
                .equals(adversary.key.key())
            ? 1
            : 0;
    SigningKey author =
        bench.members.get(
            bench.set.indexOf(
                AuthorSchedule.authors(bench.genesis, bench.set, bench.genesis, slot).get(rank)));
    Body body = new Body(List.of(Transaction.ofContent(tip.encode())));
    UnsealedHeader fields =
        new UnsealedHeader(tip.hash(), slot, Hash.ZERO, body.root(), slot, rank, null);
    Position round = new Position(bench.firstRound.setId(), slot);
    honest.forEach(peer -> bench.hear(peer, new Status(tip.id(), tip.id(), round)));
    tip = fields.seal(author.sign(fields.sealMessage()));
    chain.put(tip.hash(), new Block(tip, body));
    bench.hear(honest.getFirst(), new Announce(tip, null));
    BitSet voters = new BitSet();
    voters.set(0, HONEST_MEMBERS);
    for (VoteKind kind : List.of(VoteKind.PREVOTE, VoteKind.PRECOMMIT)) {
      Ballot ballot = new Ballot(round, kind, tip.id());
      List<Signature> signatures =
          voters.stream().mapToObj(i -> bench.members.get(i).sign(ballot.encode())).toList();
      bench.hear(honest.getLast(), Votes.of(ballot, bench.set.size(), voters, voters, signatures));
    }
  }
}
