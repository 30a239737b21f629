package kestrel.cli;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;
import kestrel.cli.genesis.Fields;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.Version;
import kestrel.wallet.Amounts;
import picocli.AutoComplete.GenerateCompletion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The command line of the node. */
@Command(
    name = "kestrel",
    description = "A validator node for the Tessera network.",
    versionProvider = Main.VersionLine.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          ConformCommand.class,
          RunCommand.class,
          SignerCommand.class,
          IdentityCommand.class,
          GenesisCommand.class,
          InitCommand.class,
          JoinCommand.class,
          SnapshotCommand.class,
          CheckpointCommand.class,
          StatusCommand.class,
          PeersCommand.class,
          LogLevelCommand.class,
          LightCommand.class,
          KeysCommand.class,
          ValidatorCommand.class,
          CouncilCommand.class,
          RehearseCommand.class,
          SwitchCommand.class,
          HistoryCommand.class,
          AcceptedCommand.class,
          ExplainCommand.class,
          GenerateCompletion.class,
          DbCommand.class,
          HelpCommand.class);

  static final class VersionLine implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      // The launcher says, since a commit in a jar would make every commit a new build.
      String commit = System.getProperty("kestrel.commit", "");
      return new String[] {
        "kestrel " + Version.NUMBER + (commit.isEmpty() ? "" : " (" + commit + ")")
      };
    }
  }

  private Main() {}

  public static void main(String[] args) {
    CommandLine kestrel = new CommandLine(new Main());
    commandsFor(args).forEach(kestrel::addSubcommand);
    execute(
        kestrel
            .registerConverter(Hash.class, plainly(Hash::fromHex))
            .registerConverter(Key.class, plainly(Fields::account))
            .registerConverter(BigInteger.class, plainly(Amounts::parse)),
        args);
  }

  /** Picocli would name the exception. */
  private static <T> ITypeConverter<T> plainly(Function<String, T> reader) {
    return text -> {
      try {
        return reader.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  /** Reading every command's options delays a start, for which finality may be waiting. */
  private static List<Class<?>> commandsFor(String[] args) {
    // These two describe all the others.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(each -> each != HelpCommand.class && each != GenerateCompletion.class)
            .filter(each -> args.length > 0 && nameOf(each).equals(args[0]))
            .limit(1)
            .toList();
    return named.isEmpty() ? COMMANDS : named;
  }

  private static String nameOf(Class<?> command) {
    return requireNonNull(command.getAnnotation(Command.class)).name();
  }

  /** Runs a command as the whole process. */
  static void execute(CommandLine command, String[] args) {
    if (JvmCheck.objection() instanceof String objection) {
      System.err.println("kestrel: " + objection);
      System.exit(1);
    }
    System.exit(command.setExecutionExceptionHandler(new PlainErrors()).execute(args));
  }
}
