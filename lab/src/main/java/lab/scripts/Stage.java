package lab.scripts;

import java.util.ArrayList;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.conformance.ops.Script;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.signer.SignerException;
import lab.Dice;
import lab.scripts.Chain.Link;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A script being written, and where the node that has taken its steps so far stands. */
final class Stage {
  /** The node that steers has failed. The script ends there, and shows a target's failure. */
  static final class NodeFailed extends RuntimeException {
    NodeFailed(Exception cause) {
      super(cause);
    }
  }

  final Dice dice;
  final Header genesis;
  final ChainParams params;
  final Chain chain;
  final Claims claims;
  final List<Key> cast;
  final List<Key> ownKeys;
  final List<Vote> ownVotes = new ArrayList<>();
  final List<Header> ownBlocks = new ArrayList<>();

  /** The times of the steps so far, one of which is the node's wake time. */
  final List<Long> times = new ArrayList<>();

  private final ArrayNode steps;
  private final List<ObjectNode> messages = new ArrayList<>();
  private final List<ObjectNode> delayed = new ArrayList<>();
  private final int delayPercent;
  private final Script node;
  private JsonNode state;
  private final int echoPercent;
  private Challenge challenge;

  /** {@code cast} is every key that may become a member. */
  Stage(Dice dice, ObjectNode request, Header genesis, List<Key> cast, List<Key> ownKeys)
      throws SignerException {
    this.dice = dice;
    this.genesis = genesis;
    this.params = genesis.params();
    this.chain = new Chain(genesis);
    this.cast = cast;
    this.ownKeys = ownKeys;
    this.steps = request.withArrayProperty("steps");
    this.delayPercent = dice.oneOf(0, 0, 5, 15, 40);
    this.echoPercent = dice.oneOf(5, 40, 90);
    this.challenge = challengeOf(request);
    this.claims = new Claims(this);
    this.node = new Script(request);
    this.state = node.state();
    times.add(request.get("now").longValue());
    noteSigned();
  }

  static Challenge drawChallenge(Dice dice) {
    return new Challenge(dice.hash().w0(), dice.hash().w0());
  }

  /** What a block echoes: often the node's challenge and claims, and now and then others. */
  List<Challenge> echo(long number) {
    List<Challenge> echo = new ArrayList<>(claims.echo(number));
    if (dice.percent(echoPercent)) {
      echo.add(challenge);
    }
    while (dice.percent(15)) {
      echo.add(drawChallenge(dice));
    }
    return echo;
  }

  private static Challenge challengeOf(JsonNode owner) {
    return ScaleReader.decode(Json.bytes(owner.get("challenge")), Challenge::read);
  }

  int stepCount() {
    return steps.size();
  }

  long nowMillis() {
    return times.getLast();
  }

  /** By the node's own account, since it may be led (B1). */
  long slot() {
    return node.clock().slot();
  }

  /** Moves on until the node, led or not, takes it to be this time. */
  void reach(long millis) {
    tick(nowMillis() + node.clock().timerAt(millis) - node.clock().timerMillis());
  }

  void jump(long millis) {
    times.add(millis);
    take(Json.object().put("jump", millis));
  }

  Link head() {
    return chain.find(Hash.fromHex(state.get("head").stringValue()));
  }

  Link finalized() {
    return chain.find(Hash.fromHex(state.get("finalized").stringValue()));
  }

  ValidatorSet set() {
    return finalized().nextAuthors();
  }

  Position position() {
    return new Position(state.get("set").longValue(), state.get("round").longValue());
  }

  /** Those that the node is making. */
  List<Claim> claims() {
    return state
        .get("claims")
        .valueStream()
        .map(hex -> ScaleReader.decode(Json.bytes(hex), Claim::read))
        .toList();
  }

  boolean hasDiverged() {
    return state.get("diverged").booleanValue();
  }

  /** The members that the script speaks for, in a random order. */
  List<Key> others() {
    return dice.shuffled(set().members().stream().filter(key -> !ownKeys.contains(key)).toList());
  }

  void tick(long millis) {
    if (millis > nowMillis()) {
      times.add(millis);
      take(Json.object().put("tick", millis));
    }
  }

  void restart(ObjectNode step) {
    challenge = drawChallenge(dice);
    step.put("challenge", Hex.encode(challenge.encode()));
    times.add(step.get("restart").longValue());
    take(step);
  }

  /** Sends a message over a network that may hold it back. */
  void send(ObjectNode message) {
    messages.add(message);
    if (dice.percent(delayPercent)) {
      delayed.add(message);
    } else {
      take(message);
    }
  }

  void send(String field, List<? extends Encodable> batch) {
    send(Json.object().set(field, Json.hexArray(batch.stream().map(Encodable::encode).toList())));
  }

  void holdBack(ObjectNode message) {
    messages.add(message);
    delayed.add(message);
  }

  void deliverDelayed() {
    for (int left = dice.oneOf(1, 2, 100); left > 0 && !delayed.isEmpty(); left--) {
      take(delayed.remove(dice.nextInt(delayed.size())));
    }
  }

  /** Sends earlier messages again, as peers would to a node that has lost its chain. */
  void replay(int most) {
    List<ObjectNode> again = messages.subList(0, Math.min(most, messages.size()));
    (dice.percent(30) ? dice.shuffled(again) : List.copyOf(again)).forEach(this::take);
  }

  void repeatRecent() {
    if (!messages.isEmpty()) {
      take(dice.recent(messages, 12));
    }
  }

  private void take(ObjectNode step) {
    steps.add(step);
    try {
      node.take(step);
      state = node.state();
    } catch (SignerException | RuntimeException e) {
      throw new NodeFailed(e);
    }
    noteSigned();
  }

  private void noteSigned() {
    for (JsonNode signed : state.get("signed")) {
      if (signed.has("header")) {
        Header header = Header.decode(Json.bytes(signed.get("header")));
        chain.add(header);
        ownBlocks.add(header);
        messages.add(Blocks.step(header, "valid"));
      } else if (signed.has("vote")) {
        ownVotes.add(Vote.decode(Json.bytes(signed.get("vote"))));
      }
    }
  }
}
