package kestrel.consensus.net;

/** The peer whose message is being handled has broken a rule of N4. */
final class Misbehaviour extends RuntimeException {
  Misbehaviour(String reason) {
    super(reason, null, false, false);
  }
}
