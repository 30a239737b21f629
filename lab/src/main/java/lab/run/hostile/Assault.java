package lab.run.hostile;

import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import kestrel.crypto.SigningKey;
import lab.run.Activities;
import lab.run.Host;
import lab.run.LiveNode;

/** One kind of attack on one node, from its making until it is called off. */
public final class Assault {
  private static final int ROGUES = 2;

  /** More than a node has places for. */
  private static final int CROWD = 16;

  private final Kind kind;
  private final Host host;
  private final LiveNode victim;
  private final List<SigningKey> traitors;
  private final Activities activities;
  private final LongAdder blows = new LongAdder();

  /**
   * @param traitors keys of the first validator set that the attack may sign with
   */
  public Assault(Kind kind, Host host, LiveNode victim, List<SigningKey> traitors) {
    this.kind = kind;
    this.host = host;
    this.victim = victim;
    this.traitors = traitors;
    this.activities = new Activities(host.record());
    Sockets sockets = new Sockets(host.site().venue(), victim.member(), random("sockets"), blows);
    switch (kind) {
      case GARBAGE -> {
        activities.start(toString(), sockets::sendGarbage);
        setRogues(ROGUES, Tactics::garbage);
      }
      case OVERSIZED -> {
        activities.start(toString(), sockets::leaveRequestsUnfinished);
        setRogues(ROGUES, Tactics::oversized);
      }
      case VOTES -> setRogues(ROGUES, Tactics::votes);
      case BLOCKS -> setRogues(ROGUES, Tactics::blocks);
      case TRANSACTIONS -> setRogues(ROGUES, Tactics::transactions);
      case CONNECTIONS -> {
        activities.start(toString(), sockets::holdIdle);
        setRogues(CROWD, Tactics::squat);
      }
      case SLOW_READERS -> setRogues(2 * ROGUES, Tactics::askAndNeverRead);
      case SLOW_SUBSCRIBERS -> activities.start(toString(), sockets::subscribeAndNeverRead);
    }
  }

  public void callOff() {
    activities.close();
  }

  /** How many messages were sent, or sockets opened. */
  public long blows() {
    return blows.sum();
  }

  @Override
  public String toString() {
    return "attack by " + kind + " on " + victim.name();
  }

  private void setRogues(int count, BiConsumer<Tactics, Rogue> tactic) {
    for (int number = 0; number < count; number++) {
      Tactics tactics = new Tactics(host, traitors, random("rogue " + number), number);
      Rogue rogue = new Rogue(host.genesis(), host.site().venue().peer(victim.member()), blows);
      activities.start(toString(), () -> rogue.run(() -> tactic.accept(tactics, rogue)));
    }
  }

  private Random random(String purpose) {
    return host.site().plan().random(this + ", " + purpose);
  }
}
