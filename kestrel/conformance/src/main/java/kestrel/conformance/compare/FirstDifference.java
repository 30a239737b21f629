package kestrel.conformance.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.conformance.compare.Answers.Difference;
import kestrel.protocol.block.Transaction;
import tools.jackson.databind.JsonNode;

/** The first place at which two answers to one request differ, told in words. */
public record FirstDifference(ClientAnswer first, ClientAnswer second, Difference difference) {
  private static final Pattern IN_TRACE = Pattern.compile("^(/calls/\\d+)?(/host/(\\d+))?");

  /** Empty if they agree. */
  public static Optional<FirstDifference> of(ClientAnswer first, ClientAnswer second) {
    return Answers.firstDifference(first.answer(), second.answer())
        .map(difference -> new FirstDifference(first, second, difference));
  }

  /** Names a traced call (C3) of a block with these transactions. */
  public static String nameOf(JsonNode call, List<Transaction> transactions) {
    String entry = call.path("entry").asString("");
    int index = call.path("transaction").asInt(-1);
    return index < 0 || index >= transactions.size()
        ? entry
        : "%s of transaction %d, %s".formatted(entry, index, transactions.get(index).hash());
  }

  /** For traced results: which call is the first to differ. */
  public String place(List<Transaction> transactions) {
    String call = inTrace().group(1);
    if (call == null) {
      return "Every host call is the same, so suspect the trie or the undoing of writes.";
    }
    JsonNode made = first.answer().at(call);
    String name = nameOf(made.isObject() ? made : second.answer().at(call), transactions);
    return "The first differing call is " + name + ".";
  }

  /** What each has there, with the key and the host calls if there are any. */
  public List<String> details(JsonNode request) {
    String pointer = difference.pointer();
    List<String> lines = new ArrayList<>();
    lines.add("At %s:".formatted(pointer));
    lines.add("  %s has %s".formatted(first.source(), difference.show(difference.first())));
    lines.add("  %s has %s".formatted(second.source(), difference.show(difference.second())));
    if (pointer.startsWith("/values/")) {
      lines.add("  for key " + request.at(pointer.replace("values", "keys")).asString(""));
    }
    Matcher place = inTrace();
    if (place.group(2) != null) {
      String calls = place.group().substring(0, place.group().lastIndexOf('/'));
      int index = Integer.parseInt(place.group(3));
      // The call before is shown too: a wrong value read shows only in what is done with it.
      for (ClientAnswer said : List.of(first, second)) {
        for (int i = Math.max(0, index - 1); i <= index; i++) {
          lines.add(hostCall(said, said.answer().at(calls).path(i), i));
        }
      }
    }
    return lines;
  }

  private static String hostCall(ClientAnswer said, JsonNode call, int index) {
    String name = call.path("name").asString("nothing");
    String key =
        name.startsWith("ext_storage") ? " on key " + call.path("args").path(0).asString("") : "";
    return "  host call %d of %s is %s%s".formatted(index, said.source(), name, key);
  }

  private Matcher inTrace() {
    Matcher matcher = IN_TRACE.matcher(difference.pointer());
    if (!matcher.find()) {
      throw new IllegalStateException("every part of the pattern is optional");
    }
    return matcher;
  }
}
