package lab.run.actions;

import kestrel.crypto.Hash;
import kestrel.wallet.Call;
import lab.Dice;
import lab.ledger.Accounts;
import lab.ledger.Program;
import lab.load.Ticket;
import lab.run.Action;
import lab.run.Site;
import lab.scenario.Section;
import lab.scenario.Step;
import lab.wasm.LargePrograms;

/** Schedules a program, through the target's nodes on the host of its first. */
final class Upgrade implements Action {
  private static final long POLL_MILLIS = 25;
  private static final int SETTLING_UNITS = 2;

  private final Program program;
  private final int block;
  private final int ahead;
  private final int bytes;

  Upgrade(Step step) {
    Section in = step.options();
    program = in.choice("program", "v2", "v1").equals("v2") ? Program.NEXT : Program.CURRENT;
    block = in.count("block", 0);
    ahead = in.count("ahead", 5);
    bytes = in.count("bytes", 0);
  }

  @Override
  public void begin(Turn turn) throws InterruptedException {
    Site site = turn.host().site();
    if (turn.members().getFirst().host() == site.host()) {
      Accounts council = Accounts.council(site.plan().seed());
      byte[] code =
          bytes == 0
              ? program.code()
              : LargePrograms.enlarged(
                  program.code(), bytes, new Dice(site.plan().seed(), "program", 0));
      Signatory proposer = new Signatory(turn, council.signer(0), turn.nodes());
      if (bytes > 0) {
        for (Call.Upload chunk : Call.Upload.allOf(code)) {
          awaitOnChain(proposer.send(chunk, true), site.unitMillis());
        }
      }
      Signatory approver = new Signatory(turn, council.signer(1), turn.nodes());
      awaitOnChain(approver.send(new Call.Approve(Hash.of(code)), true), site.unitMillis());
      long at = block > 0 ? block : turn.host().progress().head() + ahead;
      proposer.send(
          bytes == 0 ? new Call.Upgrade(code, at) : new Call.ScheduleUploaded(code.length, at),
          true);
    }
  }

  /**
   * Nothing orders two accounts' calls, and a schedule that runs before its approval fails. In a
   * partition nothing is finalized, so a block that has lasted for a while must do.
   */
  private static void awaitOnChain(Ticket approval, long unitMillis) throws InterruptedException {
    long sinceMillis = System.currentTimeMillis();
    while (!approval.hasEnded()
        && System.currentTimeMillis() < sinceMillis + SETTLING_UNITS * unitMillis) {
      Thread.sleep(POLL_MILLIS);
      if (!approval.isInBlock()) {
        sinceMillis = System.currentTimeMillis();
      }
    }
  }
}
