package lab.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import kestrel.conformance.Json;
import kestrel.conformance.compare.ClientAnswer;
import kestrel.crypto.Hex;
import kestrel.trie.KeyValue;
import lab.Dice;
import lab.wasm.Assembly;
import lab.wasm.Boundaries;
import lab.wasm.Mutations;
import lab.wasm.RandomProgram;
import lab.wasm.StackProgram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The episode that tests the sandboxes alone, through {@code check_code} and {@code call}. */
record ProgramChecks(Stage stage) {
  /** Some random programs never end, and this bounds their traces. */
  private static final long AMPLE_FUEL = 10_000_000;

  private static final long BOUNDARY_FUEL = 1_000_000_000;
  private static final int DAMAGED_PER_PROGRAM = 3;

  void play() {
    int programs = stage.settings.programs();
    if (programs >= Boundaries.ALL.size()) {
      Boundaries.ALL.forEach(this::boundary);
    }
    Dice stackDice =
        new Dice(
            stage.settings.seed(), "stack episode", stage.coverage.get(Coverage.STACK_PROGRAMS));
    for (int i = 0; i < programs; i++) {
      if (programs < Boundaries.ALL.size()) {
        boundary(stage.dice.oneOf(Boundaries.ALL));
      }
      playStackProgram(stage.targets, stackDice, stage.coverage);
      RandomProgram program = new RandomProgram(stage.dice);
      check("random", program);
      damageFile(program.assembly().encode());
      // Damage piles up only while the program stays valid, so that each piece of it is judged.
      for (int left = DAMAGED_PER_PROGRAM; left > 0; left--) {
        Mutations.damage(program.assembly(), stage.dice);
        if (!check("damaged", program)) {
          program = new RandomProgram(stage.dice);
        }
      }
    }
  }

  /** With ample fuel, and then, if it returns, with one unit too little. */
  static void playStackProgram(Targets targets, Dice dice, Coverage coverage) {
    Assembly program = StackProgram.draw(dice);
    JsonNode ample = targets.agree(program, withFuel(StackProgram.AMPLE_FUEL));
    boolean aborted = ample.required("aborted").asBoolean();
    if (!aborted) {
      targets.agree(program, withFuel(ample.path("fuel").asLong() - 1));
    }
    coverage.count(Coverage.STACK_PROGRAMS);
    coverage.count(Coverage.STACK_PROGRAMS + (aborted ? ", aborted" : ", returned"));
  }

  /** Here the lab knows the right answer, so that it also notices when both targets are wrong. */
  private void boundary(Boundaries.Case program) {
    ObjectNode request = checking(program.code());
    Boundaries.Fate fate = Boundaries.Fate.INVALID;
    if (stage.targets.agree(request).path("valid").asBoolean()) {
      request = calling(program.code(), new byte[0], List.of(), BOUNDARY_FUEL);
      boolean aborted = stage.targets.agree(request).path("aborted").asBoolean();
      fate = aborted ? Boundaries.Fate.ABORTS : Boundaries.Fate.RETURNS;
    }
    ClientAnswer expected =
        new ClientAnswer(
            "the spec, on " + program.name(), Json.object().put("verdict", program.fate().name()));
    Mismatch.check(
        request,
        new Subject.Whole(),
        expected,
        new ClientAnswer("both targets", Json.object().put("verdict", fate.name())));
    stage.coverage.count("programs: on a boundary, " + fate);
  }

  private boolean check(String kind, RandomProgram program) {
    boolean valid =
        stage.targets.agree(program.assembly(), ProgramChecks::checking).path("valid").asBoolean();
    stage.coverage.count("programs: " + kind + (valid ? ", valid" : ", invalid"));
    if (valid) {
      run(program);
    }
    return valid;
  }

  private void damageFile(byte[] code) {
    boolean valid =
        stage
            .targets
            .agree(checking(Mutations.damaged(code, stage.dice)))
            .path("valid")
            .asBoolean();
    stage.coverage.count("programs: damaged" + (valid ? ", valid" : ", invalid"));
  }

  /** With ample fuel; then, if it returns, with its exact need, one below, and some way below. */
  private void run(RandomProgram program) {
    byte[] input = stage.dice.bytes(stage.dice.nextInt(40));
    List<KeyValue> state = stateFor(program);
    Function<Long, JsonNode> call =
        fuel -> stage.targets.agree(program.assembly(), code -> calling(code, input, state, fuel));
    JsonNode ample = call.apply(AMPLE_FUEL);
    countCall("ample fuel", ample);
    ample
        .path("host")
        .forEach(host -> stage.coverage.count("programs: called " + host.path("name").asString()));
    if (!ample.path("aborted").asBoolean(true)) {
      long need = ample.path("fuel").asLong();
      countCall("exactly the need", call.apply(need));
      countCall("one below the need", call.apply(need - 1));
      countCall("less still", call.apply(stage.dice.nextLong(need)));
    }
  }

  private List<KeyValue> stateFor(RandomProgram program) {
    OddPairs odd = new OddPairs(stage.dice, 0);
    Map<byte[], KeyValue> pairs = new TreeMap<>(Arrays::compareUnsigned);
    for (int left = stage.dice.nextInt(12); left > 0; left--) {
      byte[] key = program.storageKey();
      pairs.put(key, new KeyValue(key, odd.value()));
    }
    return new ArrayList<>(pairs.values());
  }

  private void countCall(String limit, JsonNode answer) {
    String fate =
        answer.has("error")
            ? "no such entry"
            : answer.path("aborted").asBoolean() ? "aborted" : "returned";
    stage.coverage.count("programs: call with " + limit + ", " + fate);
  }

  private static ObjectNode checking(byte[] code) {
    return Json.request("check_code").put("code", Hex.encode(code));
  }

  static Function<byte[], JsonNode> withFuel(long fuel) {
    return code -> calling(code, new byte[0], List.of(), fuel);
  }

  static ObjectNode calling(byte[] code, byte[] input, List<KeyValue> state, long fuel) {
    return Json.request("call")
        .put("code", Hex.encode(code))
        .put("entry", RandomProgram.ENTRY)
        .put("input", Hex.encode(input))
        .put("fuel", fuel)
        .put("trace", true)
        .set("pairs", Requests.pairs(state));
  }
}
