package kestrel.engine.peers;

/** The peer whose message is being handled has broken a rule of N4. */
public final class Misbehaviour extends RuntimeException {
  public Misbehaviour(String reason) {
    super(reason, null, false, false);
  }
}
