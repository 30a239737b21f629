package lab.run.actions;

import java.math.BigInteger;
import kestrel.conformance.Json;
import kestrel.crypto.SigningKey;
import lab.ledger.AccountState;
import lab.ledger.Call;
import lab.ledger.Genesis;
import lab.ledger.Storage;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Step;
import tools.jackson.databind.JsonNode;

/** Changes the stake of each key of the target, so that the next election changes the set. */
final class Staking implements Action {
  private interface Change {
    Call of(Signatory validator) throws InterruptedException;
  }

  private final Change change;
  private final boolean mustFinalize;

  private Staking(Step step, Change change) {
    this.mustFinalize = step.options().flag("must_finalize", true);
    this.change = change;
  }

  /** Stakes more than any validator of the genesis has. */
  static Staking bond(Step step) {
    long stake = Genesis.STAKE * step.options().count("stakes", 2);
    return new Staking(step, _ -> new Call.Bond(BigInteger.valueOf(stake)));
  }

  static Staking unbond(Step step) {
    return new Staking(
        step,
        validator -> {
          JsonNode account = validator.read(Storage.account(validator.key().key()));
          return new Call.Unbond(AccountState.decode(Json.bytes(account)).reserved());
        });
  }

  @Override
  public void begin(Turn turn) throws InterruptedException {
    for (LiveNode node : turn.nodes()) {
      for (SigningKey key : node.member().signers()) {
        Signatory validator = new Signatory(turn, key, turn.host().nodes());
        validator.send(change.of(validator), mustFinalize);
      }
    }
  }
}
