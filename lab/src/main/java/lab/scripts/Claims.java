package lab.scripts;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.Term;
import lab.Dice;

/** The claims (S13) that a script shows its node: its own, earlier runs', and other processes'. */
final class Claims {
  private record Made(ClaimSecret secret, Claim claim) {}

  private final Stage stage;
  private final Dice dice;
  private final int ownPercent;
  private final int foreignPercent;
  private final List<Claim> own = new ArrayList<>();
  private final List<Made> foreign = new ArrayList<>();

  Claims(Stage stage) {
    this.stage = stage;
    this.dice = stage.dice;
    this.ownPercent = dice.oneOf(10, 60, 100, 100);
    this.foreignPercent = stage.ownKeys.isEmpty() ? 0 : dice.oneOf(0, 0, 0, 3, 10, 25);
  }

  /** For a block of this number. */
  List<Challenge> echo(long number) {
    List<Claim> echo = new ArrayList<>();
    for (Claim claim : stage.claims()) {
      if (!own.contains(claim)) {
        own.add(claim);
      }
      if (dice.percent(ownPercent)) {
        echo.add(claim);
      }
    }
    if (!own.isEmpty() && dice.percent(8)) {
      echo.add(dice.recent(own, 6));
    }
    if (dice.percent(foreignPercent)) {
      echo.add(foreignFor(number));
    }
    return echo.stream().map(Claim::toChallenge).toList();
  }

  /**
   * For another member's heartbeat: mostly a withdrawal (S15.1), if there is a claim to withdraw.
   */
  Challenge carried() {
    if (foreign.isEmpty() || dice.percent(30)) {
      return Stage.drawChallenge(dice);
    }
    Made made = dice.recent(foreign, 2);
    return dice.percent(85) ? made.secret.withdrawalOf(made.claim) : made.claim.toChallenge();
  }

  /** For an old log. Tags are not checked there, so any key's claims will do. */
  Term oldTerm() {
    List<Claim> known = new ArrayList<>(own);
    foreign.forEach(made -> known.add(made.claim));
    known.add(Claim.ZERO);
    known.add(Claim.aboveAllIn(stage.head().header().number() + dice.oneOf(0, 0, 2)));
    return new Term(dice.oneOf(known), known.stream().filter(_ -> dice.percent(50)).toList());
  }

  /** Few runs, so that they repeat; and now and then outside the window, or with a wrong tag. */
  private Claim foreignFor(long number) {
    Key key = dice.oneOf(stage.ownKeys);
    ClaimSecret secret = Keyring.claimSecret(key, stage.genesis.hash());
    long base = Math.max(0, number - dice.oneOf(1, 1, 1, 1, 2, 3, 0, 64, 65));
    Claim claim = secret.claim(base, dice.oneOf(List.of(1L, 1L << 47, (1L << 48) - 1)));
    foreign.add(new Made(secret, claim));
    return dice.percent(5) ? new Claim(claim.base(), claim.run(), claim.tag() ^ 1) : claim;
  }
}
