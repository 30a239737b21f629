package kestrel.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.rpc.Ss58;
import kestrel.wallet.AccountState;
import kestrel.wallet.Amounts;
import kestrel.wallet.CallError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "light",
    description = "Proves a balance or a payment through nodes that it does not trust.")
final class LightCommand {
  /** Apart from 1, for no proof, and 2, for a wrong command. */
  private static final int FAILED = 3;

  interface Question {
    int answer(RunningNode node) throws InterruptedException;
  }

  static final class Trust {
    @Option(
        names = "--genesis-hash",
        required = true,
        paramLabel = "HASH",
        description = "The chain's.")
    private Hash genesis = Hash.ZERO;

    @Option(
        names = "--checkpoint",
        required = true,
        paramLabel = "SET:HASH:SLOT",
        description = "As `kestrel checkpoint` prints it for a node that you trust.")
    private String checkpoint = "";

    @Option(
        names = "--rpc",
        required = true,
        paramLabel = "URL",
        description = "A node to ask. Of several, the first that proves an answer is used.")
    private List<String> nodes = new ArrayList<>();

    @Option(
        names = "--max-age",
        paramLabel = "SECONDS",
        description = "How old the block behind an answer may be (${DEFAULT-VALUE}).")
    private int maxAgeSeconds = 60;

    private OperatorCheckpoint trusted() {
      return OperatorCheckpoint.parse(checkpoint)
          .orElseThrow(() -> new OperatorError("--checkpoint must be SET:HASH:SLOT"));
    }

    ProvenChain follow(RunningNode node) throws InterruptedException {
      return ProvenChain.follow(node, genesis, trusted(), Duration.ofSeconds(maxAgeSeconds));
    }

    int askEach(Question question) throws InterruptedException {
      trusted();
      for (String address : nodes) {
        try {
          return question.answer(RunningNode.at(address));
        } catch (RuntimeException | OutOfMemoryError e) {
          // Whatever a node's answer makes go wrong is that node's failure.
          System.err.println(PlainErrors.printable(address + ": " + e.getMessage()));
        }
      }
      throw new OperatorError("no node proved an answer");
    }
  }

  @Command(description = "Prints what an account holds.")
  int balance(
      @Mixin Trust trust,
      @Parameters(paramLabel = "ACCOUNT", description = "An address, or a 0x key.") String text)
      throws InterruptedException {
    Key account = accountOf(text);
    return trust.askEach(node -> {
      ProvenChain chain = trust.follow(node);
      Header block = chain.finalized();
      ProvenLedger ledger = chain.ledgerAt(block);
      AccountState state = ledger.account(account);
      String token = ledger.token();
      chain.requireFresh();
      System.out.printf(
          "Free      %s%nReserved  %s%nNonce     %d%nAs of     finalized block %d%n",
          Amounts.format(state.free(), token),
          Amounts.format(state.reserved(), token),
          state.nonce(),
          block.number());
      return 0;
    });
  }

  @Command(description = "Prints what a final transaction paid. Exits with 3 if it failed.")
  int payment(
      @Mixin Trust trust,
      @Parameters(paramLabel = "HASH", description = "The transaction's.") Hash transaction)
      throws InterruptedException {
    return trust.askEach(node -> {
      JsonNode found =
          node.ask("tessera_findTransaction", transaction.toString()).required("found");
      if (found.isNull()) {
        throw new OperatorError(
            "it knows of no such final transaction, which does not prove that there is none");
      }
      ProvenChain chain = trust.follow(node);
      Header block = chain.ancestor(found.required("number").asLong());
      int index = chain.indexOf(transaction, block);
      ProvenLedger ledger = chain.ledgerAt(block);
      return report(block, ledger.outcomeOf(index), ledger.token());
    });
  }

  private static int report(Header block, ProvenLedger.Outcome outcome, String token) {
    if (outcome.failure() instanceof CallError failure) {
      System.out.printf(
          "It failed in finalized block %d: %s%n", block.number(), failure.explanation());
      return FAILED;
    }
    for (ProvenLedger.Transfer each : outcome.transfers()) {
      System.out.printf(
          "%s paid %s %s%n",
          Ss58.of(each.from()), Ss58.of(each.to()), Amounts.format(each.amount(), token));
    }
    System.out.println("It succeeded in finalized block " + block.number() + ".");
    return 0;
  }

  private static Key accountOf(String text) {
    try {
      return Ss58.account(text);
    } catch (IllegalArgumentException e) {
      throw new OperatorError(text + ": " + e.getMessage(), e);
    }
  }
}
