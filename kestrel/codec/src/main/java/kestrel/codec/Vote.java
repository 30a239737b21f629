package kestrel.codec;

import kestrel.crypto.Key;
import kestrel.crypto.Signature;

/** A signed ballot (E8). Decoding does not check the signature. */
public record Vote(Ballot ballot, Key voter, Signature signature) implements Encodable {
  public static Vote decode(byte[] bytes) {
    return Reader.decode(bytes, Vote::read);
  }

  public static Vote read(Reader in) {
    return new Vote(Ballot.read(in), in.key(), in.signature());
  }

  @Override
  public void write(Writer out) {
    out.put(ballot).key(voter).signature(signature);
  }

  public boolean isValidlySigned() {
    return voter.verifies(ballot.encode(), signature);
  }
}
