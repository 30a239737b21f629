package kestrel.protocol.pair;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.pair.ClaimMessage.Admitted;
import kestrel.protocol.pair.ClaimMessage.Backers;
import kestrel.protocol.pair.ClaimMessage.Counted;
import kestrel.protocol.pair.ClaimMessage.Draw;
import kestrel.protocol.pair.ClaimMessage.Drawn;
import kestrel.protocol.pair.ClaimMessage.Overtaken;
import kestrel.protocol.pair.ClaimMessage.Read;
import kestrel.protocol.pair.ClaimMessage.Start;
import kestrel.protocol.pair.ClaimMessage.Terms;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Heartbeat;

/** The bytes of G13's messages. */
final class ClaimCodec {
  private static final int RUN_BYTES = 6;

  private ClaimCodec() {}

  static ClaimMessage read(int tag, ScaleReader in) {
    return switch (tag) {
      case 17 -> new Start(Challenge.read(in));
      case 18 -> new Terms(readRun(in), in.list(ClaimCodec::readTerm));
      case 19 -> new Draw(in.key(), in.u32(), in.bool());
      case 20 -> new Drawn(in.key(), Challenge.read(in), in.bool());
      case 21 -> new Read(in.u32(), in.list(Read.MAX_VALUES, Challenge::read));
      case 22 -> new Counted(in.u32(), in.list(_ -> new Counted.OfKey(in.key(), Claim.read(in))));
      case 23 -> new Admitted(in.key(), Claim.read(in));
      case 24 -> new Overtaken(in.key(), Claim.read(in));
      case 25 -> new Backers(in.list(Backers.MAX_HEARTBEATS, Heartbeat::read));
      default -> throw new DecodeException("no message of a signer's has tag " + tag);
    };
  }

  private static long readRun(ScaleReader in) {
    long run = 0;
    for (int index = 0; index < RUN_BYTES; index++) {
      run = run << Byte.SIZE | in.u8();
    }
    return run;
  }

  private static Terms.OfKey readTerm(ScaleReader in) {
    return new Terms.OfKey(
        in.key(), new Term(Claim.read(in), in.list(Claim::read)), Claim.read(in));
  }

  static void write(ClaimMessage message, ScaleWriter out) {
    switch (message) {
      case Start(Challenge run) -> out.u8(17).put(run);
      case Terms(long run, List<Terms.OfKey> keys) -> {
        writeRun(run, out.u8(18));
        out.list(keys, ClaimCodec::writeTerm);
      }
      case Draw(Key key, long base, boolean withdraw) ->
          out.u8(19).key(key).u32(base).bool(withdraw);
      case Drawn(Key key, Challenge value, boolean withdraw) ->
          out.u8(20).key(key).put(value).bool(withdraw);
      case Read(long id, List<Challenge> values) ->
          out.u8(21).u32(id).list(values, ScaleWriter::put);
      case Counted(long id, List<Counted.OfKey> claims) ->
          out.u8(22).u32(id).list(claims, (_, each) -> out.key(each.key()).put(each.claim()));
      case Admitted(Key key, Claim claim) -> out.u8(23).key(key).put(claim);
      case Overtaken(Key key, Claim claim) -> out.u8(24).key(key).put(claim);
      case Backers(List<Heartbeat> heartbeats) -> out.u8(25).list(heartbeats, ScaleWriter::put);
    }
  }

  private static void writeRun(long run, ScaleWriter out) {
    for (int index = RUN_BYTES - 1; index >= 0; index--) {
      out.u8((int) (run >>> (Byte.SIZE * index)) & 0xff);
    }
  }

  private static void writeTerm(ScaleWriter out, Terms.OfKey each) {
    out.key(each.key())
        .put(each.term().claim())
        .list(each.term().later(), ScaleWriter::put)
        .put(each.covered());
  }
}
