package kestrel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.scale.ScaleReader;
import kestrel.rpc.Ss58;
import kestrel.sandbox.ModuleVersion;
import kestrel.wallet.Call;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel council}. */
@Command(name = "council", description = "Upgrades the program. See docs/upgrading.md.")
public final class CouncilCommand {
  @Command(name = "status", description = "Lists the members, their approvals and any upgrade.")
  void status(@Mixin RunningNode node) throws InterruptedException {
    RemoteBlock block = RemoteBlock.lastFinalized(node);
    Call.SetCouncil council =
        block.council().orElseThrow(() -> new OperatorError("this chain has no council"));
    System.out.printf(
        "As of finalized block %d, an upgrade needs %d of these members, and %d blocks' notice.%n",
        block.number(),
        council.threshold(),
        block.read(StorageItem.NOTICE, ScaleReader::u32).orElse(0L));
    for (Key member : council.members()) {
      Optional<byte[]> approval = block.read(StorageItem.approval(member));
      System.out.println(
          member
              + "  "
              + Ss58.of(member)
              + approval.map(hash -> "  approves " + Hex.encode(hash)).orElse(""));
    }
    Optional<byte[]> code = block.read(StorageItem.NEXT_CODE.key());
    System.out.println(
        code.isEmpty()
            ? "No upgrade is scheduled."
            : "The program %s is scheduled to run after block %d."
                .formatted(
                    Hash.of(code.get()),
                    block.read(StorageItem.UPGRADE_AT, ScaleReader::u32).orElse(0L)));
  }

  @Command(name = "approve", description = "Approves a program, in place of any earlier approval.")
  void approve(@Parameters(paramLabel = "WASM") Path code, @Mixin SendOptions sender)
      throws IOException, InterruptedException {
    sender.send(new Call.Approve(Hash.of(checked(code, sender))));
  }

  @Command(name = "schedule", description = "Schedules a program that enough others have approved.")
  void schedule(
      @Parameters(paramLabel = "WASM") Path code,
      @Option(
              names = "--at",
              required = true,
              paramLabel = "BLOCK",
              description = "The last block of the old program.")
          long at,
      @Mixin SendOptions sender)
      throws IOException, InterruptedException {
    if (at >>> Integer.SIZE != 0) {
      throw new OperatorError("--at must be a block's number");
    }
    byte[] program = checked(code, sender);
    if (ModuleVersion.of(program) == ModuleVersion.FIRST) {
      sender.send(new Call.Upgrade(program, at));
      return;
    }
    if (sender.nodeUnlessOffline() instanceof RunningNode node) {
      uploadMissing(program, node, sender);
    }
    sender.send(new Call.ScheduleUploaded(program.length, at));
  }

  @Command(name = "upload", description = "Uploads a program of version 2, as schedule would.")
  void upload(
      @Parameters(paramLabel = "WASM") Path code,
      @Option(names = "--chunk", paramLabel = "N", description = "Only this one, counting from 0.")
          @Nullable Integer index,
      @Mixin SendOptions sender)
      throws IOException, InterruptedException {
    byte[] program = checked(code, sender);
    List<Call.Upload> chunks = Call.Upload.allOf(program);
    if (index == null && sender.nodeUnlessOffline() instanceof RunningNode node) {
      uploadMissing(program, node, sender);
    } else if (index != null && index >= 0 && index < chunks.size()) {
      sender.send(chunks.get(index));
    } else {
      throw new OperatorError("give --chunk, from 0 to " + (chunks.size() - 1));
    }
  }

  /** So a command that was cut short can be run again. */
  private static void uploadMissing(byte[] program, RunningNode node, SendOptions sender)
      throws InterruptedException {
    List<Call.Upload> chunks = Call.Upload.allOf(program);
    for (Call.Upload each : chunks) {
      Optional<byte[]> stored =
          RemoteBlock.lastFinalized(node)
              .read(StorageItem.chunk(each.index()))
              .map(value -> ScaleReader.decode(value, ScaleReader::bytes));
      if (!Arrays.equals(stored.orElse(null), each.chunk())) {
        System.out.printf("Uploading chunk %d of 0 to %d.%n", each.index(), chunks.size() - 1);
        sender.send(each);
      }
    }
  }

  private static byte[] checked(Path file, SendOptions sender)
      throws IOException, InterruptedException {
    ProposedProgram program = ProposedProgram.read(file);
    if (sender.nodeUnlessOffline() instanceof RunningNode node) {
      program.requireNewerThanRunning(node);
    }
    return program.code();
  }

  @Command(name = "cancel", description = "Cancels the scheduled upgrade. One member is enough.")
  void cancel(@Mixin SendOptions sender) throws InterruptedException {
    sender.send(new Call.CancelUpgrade());
  }

  @Command(
      name = "replace",
      description = "Replaces the council, once enough others have approved.")
  void replace(
      @Parameters(paramLabel = "MEMBER", arity = "2..16") List<Key> members,
      @Option(
              names = "--threshold",
              required = true,
              paramLabel = "N",
              description = "How many must agree.")
          int threshold,
      @Option(names = "--approve", description = "Only approves these members, in this order.")
          boolean approves,
      @Mixin SendOptions sender)
      throws InterruptedException {
    Call.SetCouncil council = new Call.SetCouncil(Integer.toUnsignedLong(threshold), members);
    sender.send(approves ? council.approval() : council);
  }
}
