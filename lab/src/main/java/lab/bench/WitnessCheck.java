package lab.bench;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import lab.network.Client;
import tools.jackson.databind.JsonNode;

/** Has several Ordo processes execute blocks from their witnesses, and counts disagreements. */
final class WitnessCheck implements AutoCloseable {
  private record Asked(Header header, TargetProcess.Reply reply) {}

  private final List<TargetProcess> ordos;
  private final Queue<Asked> asked = new ArrayDeque<>();
  private int sent;
  private int wrong;

  WitnessCheck(int processes) {
    ordos =
        IntStream.range(0, processes)
            .mapToObj(i -> TargetProcess.start("ordo-" + i, Client.ORDO.conformCommand()))
            .toList();
  }

  void check(Witness witness) {
    if (asked.size() == 2 * ordos.size()) {
      judge(asked.remove());
    }
    JsonNode request = Json.request("execute_witness").put("witness", Hex.encode(witness.encode()));
    asked.add(new Asked(witness.block().header(), ordos.get(sent++ % ordos.size()).send(request)));
  }

  /** Waits for every answer. */
  int wrongRoots() {
    while (!asked.isEmpty()) {
      judge(asked.remove());
    }
    return wrong;
  }

  private void judge(Asked block) {
    wrong += confirms(block.reply.get(), block.header) ? 0 : 1;
  }

  /** Whether a result (C3) is valid, with the header's root. If not, it says so. */
  static boolean confirms(JsonNode result, Header header) {
    boolean agrees =
        result.path("verdict").asString("").equals("valid")
            && result.path("root").asString("").equals(header.stateRoot().toString());
    if (!agrees) {
      System.err.printf("Ordo does not confirm block %s: %.300s%n", header, result);
    }
    return agrees;
  }

  @Override
  public void close() {
    ordos.forEach(TargetProcess::close);
  }
}
