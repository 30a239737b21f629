package kestrel.engine.validator;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;

/** Keys that the node holds itself, and that nobody else may use (S6). */
public record OwnKeys(KeyHolder.Parts parts) implements KeyHolder {
  @Override
  public Arrivals take(Event event) {
    return Arrivals.NONE;
  }

  @Override
  public boolean sign(List<SigningRequest> orders) {
    parts.outbox().ask(new Effect.Sign(orders));
    return true;
  }

  @Override
  public Effect.Build plan(Effect.Build allowed) {
    return allowed;
  }

  @Override
  public void noteHeld(Vote vote, boolean isOwn) {
    parts.keys().noteHeld(vote);
  }

  @Override
  public void noteHeld(Heartbeat heartbeat) {
    parts.keys().noteHeld(heartbeat.member(), heartbeat.beat());
  }

  @Override
  public void beforeRules() {}

  @Override
  public boolean servesOneNode() {
    return true;
  }

  @Override
  public boolean isReading() {
    return false;
  }

  @Override
  public void noteFinalized(List<Header> blocks, Position mark) {}

  @Override
  public void afterRules(Voter voter, boolean hasDiverged) {}

  @Override
  public long wakeMillis() {
    return Long.MAX_VALUE;
  }
}
