package kestrel.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.node.keys.Keystore;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.rpc.Ss58;
import kestrel.store.GenesisFile;
import kestrel.wallet.AccountKey;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Registration;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel validator}. Only {@code prove} runs where the voting key is. */
@Command(
    name = "validator",
    description = "Stakes, and takes or leaves a seat. See docs/validating.md.")
public final class ValidatorCommand {
  @Command(name = "new-account", description = "Makes an account's key, and prints the account.")
  void newAccount(@Mixin AccountFile file) throws IOException {
    show(file.create().key());
  }

  @Command(name = "address", description = "Prints the account that a key file holds.")
  void address(@Mixin AccountFile file) {
    show(file.open().key());
  }

  /** Scripts take the standard output, and people the address, which has a checksum. */
  private static void show(Key account) {
    System.out.println(account);
    System.err.println("Its address, as wallets show it: " + Ss58.of(account));
  }

  @Command(name = "transfer", description = "Pays another account.")
  void transfer(
      @Parameters(paramLabel = "ACCOUNT") Key to,
      @Parameters(paramLabel = "TOKENS") BigInteger amount,
      @Mixin SendOptions sender)
      throws InterruptedException {
    sender.send(new Call.Transfer(to, amount, true));
  }

  @Command(name = "bond", description = "Adds to the account's stake.")
  void bond(@Parameters(paramLabel = "TOKENS") BigInteger amount, @Mixin SendOptions sender)
      throws InterruptedException {
    sender.send(new Call.Bond(amount));
  }

  @Command(
      name = "prove",
      description = "On the node: prints the proof that lets an account register its voting key.")
  void prove(
      @Parameters(paramLabel = "ACCOUNT") Key account,
      @Option(names = "--key", paramLabel = "KEY", description = "Which, if the node has several.")
          @Nullable Key key,
      @Mixin ConfigOptions options) {
    AccountKey.loadAhead();
    Config config = options.readAsAnyUser();
    Hash genesis = GenesisFile.header(config.genesis()).hash();
    Call.Register consent = AccountKey.consent(new Keystore(config).seedOf(key), genesis, account);
    System.out.println(
        Hex.encode(new ScaleWriter().key(consent.key()).signature(consent.proof()).toBytes()));
  }

  @Command(
      name = "register",
      aliases = "rotate",
      description =
          "Names the account's voting key, or replaces it. A seat stays with the old key until"
              + " the new one's node runs.")
  void register(
      @Parameters(paramLabel = "PROOF", description = "As kestrel validator prove prints it.")
          String proof,
      @Mixin SendOptions sender)
      throws InterruptedException {
    sender.send(decode(proof, "a proof", in -> new Call.Register(in.key(), in.signature())));
  }

  @Command(name = "step-down", description = "Gives up the seat. Run the node until it is gone.")
  void stepDown(@Mixin SendOptions sender) throws InterruptedException {
    sender.send(new Call.StepDown());
  }

  @Command(name = "release", description = "Starts the lock of a key that is stuck with no seat.")
  void release(@Parameters(paramLabel = "KEY") Key key, @Mixin SendOptions sender)
      throws InterruptedException {
    sender.send(new Call.Release(key));
  }

  @Command(name = "withdraw", description = "Frees stake whose lock has ended.")
  void withdraw(
      @Parameters(
              paramLabel = "TOKENS",
              arity = "0..1",
              description = "The most to free. By default, all.")
          @Nullable BigInteger amount,
      @Mixin SendOptions sender)
      throws InterruptedException {
    sender.send(new Call.Unbond(amount == null ? Amounts.MAX : amount));
  }

  @Command(name = "submit", description = "Sends a transaction that was signed with --offline.")
  void submit(@Parameters(paramLabel = "FILE") Path file, @Mixin RunningNode node)
      throws IOException, InterruptedException {
    Transaction signed = decode(Files.readString(file).strip(), "a transaction", Transaction::read);
    new Submission(node, signed).sendSigned(file);
  }

  @Command(name = "status", description = "Says where an account stands, and what comes next.")
  void status(
      @Parameters(paramLabel = "ACCOUNT", description = "The account, or its voting key.") Key key,
      @Mixin RunningNode node)
      throws InterruptedException {
    RemoteBlock block = RemoteBlock.lastFinalized(node);
    Key account =
        block
            .read(StorageItem.votingKey(key))
            .map(Registration::decode)
            .map(Registration::owner)
            .orElse(key);
    new StakerStatus(block, account).lines().forEach(System.out::println);
  }

  private static <T> T decode(String hex, String what, Function<ScaleReader, T> reader) {
    try {
      return ScaleReader.decode(Hex.decode(hex), reader);
    } catch (DecodeException | IllegalArgumentException e) {
      throw new OperatorError("that is not " + what + ". Was all of it copied?", e);
    }
  }
}
