package kestrel.signer;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;

/**
 * Saved rounds, written in terms of those before them in the same file. A vote or a justification
 * is in up to four saves, and all but the first give only its place in the last one, counted from
 * 1.
 */
final class RoundsChange {
  private static final int FOLLOWS_IN_FULL = 0;

  private RoundsChange() {}

  static void write(ScaleWriter out, SavedRounds before, SavedRounds after) {
    IdentityHashMap<Encodable, Integer> places = new IdentityHashMap<>(before.votes().size());
    for (List<? extends Encodable> items :
        List.of(before.votes(), before.proof().justifications())) {
      for (int i = 0; i < items.size(); i++) {
        places.put(items.get(i), i + 1);
      }
    }
    out.u64(after.finalizedNumber())
        .put(after.position())
        .list(after.votes(), (to, vote) -> write(to, vote, places))
        .option(after.proof().handover(), (to, proof) -> write(to, proof, places))
        .option(after.proof().latest(), (to, proof) -> write(to, proof, places));
  }

  static SavedRounds read(ScaleReader in, SavedRounds before) {
    Function<ScaleReader, Justification> proof =
        from -> read(from, before.proof().justifications(), Justification::read);
    return new SavedRounds(
        in.u64(),
        Position.read(in),
        in.list(from -> read(from, before.votes(), Vote::read)),
        new FinalityProof(in.option(proof), in.option(proof)));
  }

  private static void write(
      ScaleWriter out, Encodable item, IdentityHashMap<Encodable, Integer> places) {
    int place = places.getOrDefault(item, FOLLOWS_IN_FULL);
    out.compact(place);
    if (place == FOLLOWS_IN_FULL) {
      out.put(item);
    }
  }

  private static <T> T read(ScaleReader in, List<T> before, Function<ScaleReader, T> inFull) {
    long place = in.compact();
    if (place > before.size()) {
      throw new DecodeException("the last saved rounds have no item " + place);
    }
    return place == FOLLOWS_IN_FULL ? inFull.apply(in) : before.get((int) place - 1);
  }
}
