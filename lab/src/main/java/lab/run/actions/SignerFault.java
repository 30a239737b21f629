package lab.run.actions;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lab.Folders;
import lab.run.Action;
import lab.run.LiveSigner;
import lab.scenario.Step;

/** Does something to the signers of the target's nodes, and undoes it at the end of the turn. */
final class SignerFault implements Action {
  private static final Map<String, String> PARTS = Map.of("log", "data", "mirror", "mirror");

  enum Kind {
    KILL,
    PAUSE,
    /** From the target's nodes only, so from one node or from both. */
    CUT,
    SNAPSHOT
  }

  private final Kind kind;
  private final List<String> emptied;
  private final List<String> rolledBack;
  private long sinceMillis;

  SignerFault(Kind kind, Step step) {
    this.kind = kind;
    this.emptied = kind == Kind.KILL ? parts(step, "empty") : List.of();
    this.rolledBack = kind == Kind.KILL ? parts(step, "roll_back") : List.of();
    if (step.lasts() == (kind == Kind.SNAPSHOT)) {
      throw step.options().wrong("for", "must be given for a signer's fault, and not a snapshot");
    }
  }

  @Override
  public void begin(Turn turn) throws IOException {
    sinceMillis = System.currentTimeMillis();
    for (LiveSigner signer : signersOf(turn)) {
      switch (kind) {
        case KILL -> signer.kill();
        case PAUSE -> signer.signal("STOP");
        case CUT -> turn.nodes().forEach(node -> signer.setCutOff(node, true));
        case SNAPSHOT -> snapshot(signer);
      }
    }
  }

  @Override
  public void end(Turn turn) throws IOException {
    for (LiveSigner signer : signersOf(turn)) {
      switch (kind) {
        case KILL -> restart(signer);
        case PAUSE -> signer.signal("CONT");
        case CUT, SNAPSHOT -> turn.nodes().forEach(node -> signer.setCutOff(node, false));
      }
    }
    List<String> lost = Stream.concat(emptied.stream(), rolledBack.stream()).toList();
    (kind == Kind.CUT ? turn : turn.withPartners()).recordSignerFault(sinceMillis, lost);
  }

  private static void snapshot(LiveSigner signer) throws IOException {
    signer.signal("STOP");
    try {
      for (String part : PARTS.values()) {
        Folders.copy(signer.folder().resolve(part), saved(signer, part));
      }
    } finally {
      signer.signal("CONT");
    }
  }

  private void restart(LiveSigner signer) throws IOException {
    for (String part : emptied) {
      Folders.delete(signer.folder().resolve(requireNonNull(PARTS.get(part))));
    }
    for (String part : rolledBack) {
      String folder = requireNonNull(PARTS.get(part));
      Folders.copy(saved(signer, folder), signer.folder().resolve(folder));
    }
    signer.start();
  }

  private static Path saved(LiveSigner signer, String part) {
    return signer.folder().resolve("snapshot").resolve(part);
  }

  private static List<LiveSigner> signersOf(Turn turn) {
    return turn.host().signersOf(turn.nodes());
  }

  private static List<String> parts(Step step, String name) {
    List<String> parts = step.options().texts(name);
    if (!PARTS.keySet().containsAll(parts)) {
      throw step.options().wrong(name, "may list only log and mirror");
    }
    return parts;
  }
}
