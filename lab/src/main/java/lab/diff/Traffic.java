package lab.diff;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.Era;
import kestrel.wallet.StorageItem;
import lab.Dice;
import lab.ledger.Genesis;
import lab.ledger.OddSigners;
import lab.ledger.Program;
import lab.ledger.Sender;
import lab.ledger.TrafficMix;
import lab.ledger.Weighted;
import org.jspecify.annotations.Nullable;

/** Draws up a block's candidates: everyday traffic, laced with transactions that seek an edge. */
final class Traffic {
  static final String EVERYDAY = "everyday";

  /** A run of the current program at these depths fills the stack (P10) exactly. */
  private static final int FULL_DEPTH = 374;

  private static final int FULL_WIDE_DEPTH = 31;
  private static final int MAX_MEMORY = 1 << 24;
  private static final long AMPLE_FUEL = 9_000_000;
  private static final int BLOCKS_AWAY = 7 * Cast.EPOCH_BLOCKS;

  /** As long as the roll call, so each key answers once, and some at its first and last moments. */
  private static final int REPORT_BLOCKS = 4;

  private static final int TRANSFER_BYTES = 145;

  private final Chain chain;
  private final Cast cast;
  private final Dice dice;
  private final TrafficMix mix;
  private final OddPairs pairs;
  private final Noise noise;
  private final Wrappers wrappers;
  private final Weighted<Consumer<Offer>> edges;
  private @Nullable Offer asked;
  private boolean isFirstProgram;

  Traffic(Chain chain, Cast cast, double skew, Dice dice) {
    this.chain = chain;
    this.cast = cast;
    this.dice = dice;
    TrafficMix.Shape shape = TrafficMix.Shape.of(cast.users.count(), 0).withSkew(skew);
    this.mix =
        new TrafficMix(cast.users, cast.seed(), chain.genesis().hash(), shape, dice.nextLong());
    this.pairs = new OddPairs(dice, Call.MAX_KEY_BYTES);
    this.noise = new Noise(dice);
    this.wrappers = new Wrappers(chain, cast, dice, this::user, mix::nextCall);
    this.edges =
        new Weighted<Consumer<Offer>>()
            .or(30, this::hoard)
            .or(8, this::fundMayfly)
            .or(10, this::drainMayfly)
            .or(6, this::oddTransfer)
            .or(6, this::stake)
            .or(4, this::strainStack)
            .or(3, this::strainMemory)
            .or(8, this::oddBatch)
            .or(5, this::signOddly)
            .or(5, offer -> offer.add("sr25519", dice.oneOf(cast.sr25519Signers), mix.nextCall()))
            .or(5, offer -> offer.add("ECDSA", dice.oneOf(cast.ecdsaSigners), mix.nextCall()))
            .or(4, this::storeOnCredit)
            .or(5, this::mortal)
            .or(30, this::wrap)
            .or(10, offer -> noise.add(offer, user(), mix.nextCall()));
  }

  /**
   * About so many candidates, one in {@code calm} seeking an edge. The first is always admitted.
   */
  Offer offer(Branch branch, int size, int calm) {
    Offer offer = new Offer(chain.genesis().hash(), branch);
    while (offer.size() < size) {
      if (offer.size() > 0 && dice.oneIn(calm)) {
        edges.draw(dice).accept(offer);
      } else {
        offer.add(EVERYDAY, user(), mix.nextCall());
      }
    }
    reportPresence(offer, runningAt(branch.head().number()));
    return offer;
  }

  Sender user() {
    return cast.user(mix.nextSender());
  }

  private void wrap(Offer offer) {
    if (!runsFirstProgram(offer)) {
      wrappers.add(offer);
    }
  }

  /** By the head's code, since its last block may have been the last of another program. */
  private boolean runsFirstProgram(Offer offer) {
    if (asked != offer) {
      byte[] code = chain.read(offer.branch(), StorageItem.CODE.key()).orElseThrow();
      isFirstProgram = !new String(code, ISO_8859_1).contains("pallet_meta_tx");
      asked = offer;
    }
    return isFirstProgram;
  }

  private void hoard(Offer offer) {
    offer.add("odd keys and values", dice.oneOf(cast.hoarders), storageCall());
  }

  private Call storageCall() {
    return switch (dice.nextInt(16)) {
      case 0 -> new Call.ClearFrom(pairs.key(), dice.oneOf(0, 1, 2, 5, Call.MAX_CLEARED));
      case 1, 2, 3, 4, 5 -> new Call.Delete(pairs.key());
      default -> new Call.Put(pairs.key(), pairs.value());
    };
  }

  private void fundMayfly(Offer offer) {
    long value = dice.oneOf(1, 1, 2, 3, 50) * Amounts.MINIMUM_BALANCE + dice.nextInt(-1, 2);
    offer.add(
        "creating an account", user(), new Call.Transfer(dice.oneOf(cast.mayflies).key(), value));
  }

  /** Leaves a balance near nothing or near the minimum. The fee is a guess that is often exact. */
  private void drainMayfly(Offer offer) {
    Sender mayfly = dice.oneOf(cast.mayflies);
    Key to = dice.oneIn(3) ? dice.oneOf(cast.mayflies).key() : user().key();
    long fee =
        dice.oneOf(List.of(Program.values())).fee(TRANSFER_BYTES + dice.nextInt(2), 800_000, 0);
    long left = dice.nextInt(2) * Amounts.MINIMUM_BALANCE + dice.nextInt(-1, 2);
    BigInteger free = chain.account(offer.branch(), mayfly.key()).free();
    BigInteger value = free.subtract(BigInteger.valueOf(fee + left)).max(BigInteger.ZERO);
    Call drain =
        dice.oneIn(3)
            ? new Call.TransferAll(to, dice.oneIn(3))
            : new Call.Transfer(to, value, dice.oneIn(4));
    offer.add(
        "draining an account",
        mayfly,
        dice.oneIn(6) ? new Call.Batch(List.of(drain, drain)) : drain);
  }

  private void oddTransfer(Offer offer) {
    Sender sender = user();
    Key to = dice.oneIn(3) ? sender.key() : Key.fromBytes(dice.bytes(Key.BYTES));
    // From 2^6 to 2^32 an amount changes its encoding; from 2^61 nobody can afford it.
    BigInteger step = BigInteger.ONE.shiftLeft(dice.oneOf(0, 6, 14, 30, 32, 62, 64, 127, 128));
    BigInteger value = step.subtract(BigInteger.valueOf(dice.nextInt(2))).min(Amounts.MAX);
    offer.add("odd amounts", sender, new Call.Transfer(to, value, dice.nextBoolean()));
  }

  /** Stakes only grow here, so that the seats go on changing hands however long a run is. */
  private void stake(Offer offer) {
    Operator operator = dice.oneOf(cast.operators);
    BigInteger value =
        BigInteger.valueOf(
            dice.oneOf(
                List.of(0L, Amounts.MINIMUM_STAKE - 1, Amounts.MINIMUM_STAKE, Genesis.STAKE)));
    Call register = operator.register(chain.genesis().hash(), operator.voter());
    offer.add(
        "staking",
        operator.account(),
        dice.oneOf(List.of(new Call.Bond(value), new Call.Unbond(value), register)));
  }

  /** As these keys' nodes would, if the branch's head were final (X12). */
  void reportPresence(Offer offer, List<SigningKey> running) {
    BlockId head = offer.branch().head().id();
    for (SigningKey key : running) {
      if (Math.floorMod(head.number() + Byte.toUnsignedInt(key.key().toBytes()[0]), REPORT_BLOCKS)
          == 0) {
        offer.addReport("presence", new Evidence(chain.genesis().hash(), key, dice).presence(head));
      }
    }
  }

  /** One node at a time is away, for long enough to lose its seat. */
  private List<SigningKey> runningAt(long number) {
    Operator away = cast.operators.get((int) (number / BLOCKS_AWAY % cast.operators.size()));
    return cast.operators.stream().filter(each -> !each.equals(away)).map(Operator::voter).toList();
  }

  private void storeOnCredit(Offer offer) {
    Call put = new Call.Put(pairs.key(), dice.bytes(dice.oneOf(0, 1000, 20_000)));
    offer.add("a poor account's deposit", dice.oneOf(cast.mayflies), put);
  }

  /** Trading 21 narrow frames for 20 wide ones adds one unit, and the other way takes it off. */
  private void strainStack(Offer offer) {
    if (runsFirstProgram(offer)) {
      return;
    }
    int over = dice.nextInt(2);
    Call call =
        new Call.Compute(0, FULL_DEPTH - 21 * over, FULL_WIDE_DEPTH + 20 * over, 0, AMPLE_FUEL);
    offer.add(over == 0 ? "stack exactly full" : "stack one over", user(), call);
  }

  /** A small call follows, whose addresses and fuel must not depend on the large one (P7). */
  private void strainMemory(Offer offer) {
    int over = dice.nextInt(2);
    boolean atLimit = dice.oneIn(3);
    int top = (atLimit ? MAX_MEMORY : dice.nextInt(1, 20) << 16) + over;
    String label =
        !atLimit ? "memory at a page's end" : over == 0 ? "memory exactly full" : "memory one over";
    offer.add(label, user(), new Call.Compute(0, 0, 0, top, AMPLE_FUEL));
    offer.add(
        "small call after a large one", user(), new Call.Compute(1, 0, 0, 100_000, AMPLE_FUEL));
  }

  /** Half of these fail or abort midway, so that their writes must be undone under later reads. */
  private void oddBatch(Offer offer) {
    int size = dice.oneOf(0, 1, 3, 6, 15);
    Supplier<Call> part = this::storageCall;
    List<Call> calls = new ArrayList<>(Stream.generate(part).limit(size).toList());
    switch (dice.nextInt(4)) {
      case 0 -> calls.add(dice.nextInt(size + 1), new Call.StepDown());
      case 1 -> calls.add(dice.nextInt(size + 1), new Call.Compute(0, 0, 0, MAX_MEMORY + 1L, 1));
      default -> {}
    }
    offer.add("batch of odd keys", dice.oneOf(cast.hoarders), new Call.Batch(calls));
  }

  private void signOddly(Offer offer) {
    Sender sender = dice.oneOf(cast.oddSigners);
    if (OddSigners.isOfSmallOrder(sender.key())) {
      offer.addDoomed("key of small order", sender, mix.nextCall(), sender::sign);
    } else {
      offer.add("signature valid only by ZIP-215", sender, mix.nextCall());
    }
  }

  /** Born in this episode, so some have expired, and with a tip of any size. */
  void mortal(Offer offer) {
    Branch branch = offer.branch();
    Header birth = branch.blocks().isEmpty() ? branch.head() : dice.oneOf(branch.blocks()).header();
    int period = 4 << dice.nextInt(dice.nextBoolean() ? 3 : 11);
    Era era = Era.mortal(new BlockId(birth.hash(), birth.number()), period);
    long tip = dice.nextLong(1L << dice.nextInt(40));
    Sender sender = user();
    Call call = mix.nextCall();
    if (branch.head().number() + 1 - birth.number() < period) {
      offer.add("mortal", sender, call, draft -> within(era, tip, sender, draft));
    } else {
      offer.addDoomed("expired", sender, call, draft -> within(era, tip, sender, draft));
    }
  }

  static Transaction within(Era era, long tip, Sender sender, Draft draft) {
    return sender.sign(new Draft(draft.genesis(), era, draft.nonce(), tip, draft.call()));
  }
}
