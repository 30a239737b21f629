package kestrel.engine.consensus;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.ClaimMessage.Counted;
import kestrel.protocol.pair.ClaimMessage.Draw;
import kestrel.protocol.pair.ClaimMessage.Drawn;
import kestrel.protocol.pair.ClaimMessage.Read;
import kestrel.protocol.pair.ClaimMessage.Start;
import kestrel.protocol.pair.ClaimMessage.Terms;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.Term;

/** A signer's side of G13, for the one key of a story's node. It signs nothing. */
final class PlayedSigner {
  private static final long RUN = 0x5161;

  Term term = Term.NONE;

  /** Its questions wait meanwhile. */
  boolean isFrozen;

  private final Story story;
  private final Key key;
  private final ClaimSecret secret;
  private int served;

  PlayedSigner(Story story, int member) {
    this.story = story;
    this.key = story.set.member(member);
    this.secret = story.secretOf(member);
  }

  void serve(List<ClaimMessage> all) {
    while (!isFrozen && served < all.size()) {
      switch (all.get(served++)) {
        case Start start when !start.equals(Start.OFFER) -> tellTerms(Claim.ZERO);
        case Draw draw -> answer(draw);
        case Read read -> answer(read);
        default -> {}
      }
    }
  }

  private void answer(Draw draw) {
    Claim claim = secret.claim(draw.base(), RUN);
    term = term.logging(claim);
    tellTerms(Claim.ZERO);
    Challenge value = draw.withdraw() ? secret.withdrawalOf(claim) : claim.toChallenge();
    story.fromSigner(new Drawn(key, value, draw.withdraw()));
  }

  private void answer(Read read) {
    for (Challenge value : read.values()) {
      if (secret.withdrawnBy(value) instanceof Claim withdrawn) {
        term = term.logging(withdrawn);
        tellTerms(Claim.ZERO);
      }
    }
    List<Counted.OfKey> claims =
        read.values().stream()
            .filter(this::isClaim)
            .map(value -> new Counted.OfKey(key, Claim.of(value)))
            .toList();
    story.fromSigner(new Counted(read.id(), claims));
  }

  void tellTerms(Claim covered) {
    story.fromSigner(new Terms(RUN, List.of(new Terms.OfKey(key, term, covered))));
  }

  boolean isClaim(Challenge value) {
    return Claim.of(value).equals(secret.claim(Claim.of(value).base(), Claim.of(value).run()));
  }
}
