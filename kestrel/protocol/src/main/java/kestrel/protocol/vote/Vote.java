package kestrel.protocol.vote;

import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SignedMessage;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** A signed ballot (E8). Decoding does not check the signature. */
public record Vote(Ballot ballot, Key voter, Signature signature) implements Encodable {
  public static Vote decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Vote::read);
  }

  public static Vote read(ScaleReader in) {
    return new Vote(Ballot.read(in), in.key(), in.signature());
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(ballot).key(voter).signature(signature);
  }

  public SignedMessage signed() {
    return new SignedMessage(voter, ballot.encode(), signature);
  }

  public boolean isValidlySigned() {
    return voter.verifies(ballot.encode(), signature);
  }
}
