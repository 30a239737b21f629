package kestrel.protocol.wire;

import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;

/** Asks for votes that the peer has shown and not sent (N7). */
public record WantVotes(Position position, VoteKind kind, MemberMask members) implements Message {
  static WantVotes read(ScaleReader in) {
    return new WantVotes(Position.read(in), VoteKind.read(in), MemberMask.read(in));
  }

  @Override
  public Tag tag() {
    return Tag.WANT_VOTES;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(position).put(kind).put(members);
  }
}
