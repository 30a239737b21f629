package lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.OperatorError;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One table of a scenario. It remembers what was asked for, so that it can refuse the rest. */
public final class Section {
  private static final Pattern TERM =
      Pattern.compile("([0-9]+(?:\\.[0-9]+)?) *(ms|s|min|slots?|U)");
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");

  private final String prefix;
  private final JsonNode values;
  private final long slotMillis;
  private final long unitMillis;
  private final Set<String> known = new TreeSet<>();
  private final List<Section> children = new ArrayList<>();

  Section(String prefix, JsonNode values, long slotMillis, long unitMillis) {
    this.prefix = prefix;
    this.values = values;
    this.slotMillis = slotMillis;
    this.unitMillis = unitMillis;
  }

  public boolean has(String name) {
    known.add(name);
    return values.has(name);
  }

  public Section section(String name) {
    return child(name, get(name, JsonNode::isObject, "a table"));
  }

  /** Reads each table under this name, such as {@code [groups.NAME]}, in the file's order. */
  public <T> List<T> each(String name, BiFunction<String, Section, T> reader) {
    Section all = section(name);
    return all.names().stream().map(each -> reader.apply(each, all.section(each))).toList();
  }

  public List<Section> sections(String name) {
    Predicate<JsonNode> tables =
        list -> list.isArray() && list.valueStream().allMatch(JsonNode::isObject);
    return get(name, tables, "a list of tables")
        .valueStream()
        .map(item -> child(name, item))
        .toList();
  }

  public List<String> names() {
    return List.copyOf(values.propertyNames());
  }

  public String text(String name, String fallback) {
    return get(name, JsonNode::isString, "a string").stringValue(fallback);
  }

  /** The first choice is the default. */
  public String choice(String name, String... choices) {
    String chosen = text(name, choices[0]);
    if (!List.of(choices).contains(chosen)) {
      throw wrong(name, "must be one of: " + String.join(", ", choices));
    }
    return chosen;
  }

  /** One string, or a list of them. */
  public List<String> texts(String name) {
    Predicate<JsonNode> strings = value -> items(value).allMatch(JsonNode::isString);
    return items(get(name, strings, "a string or a list of them")).map(JsonNode::asString).toList();
  }

  public boolean flag(String name, boolean fallback) {
    return get(name, JsonNode::isBoolean, "true or false").booleanValue(fallback);
  }

  public int count(String name, int fallback) {
    return get(name, value -> value.isInt() && value.intValue() >= 0, "a whole number")
        .intValue(fallback);
  }

  public double number(String name, double fallback) {
    return get(name, value -> value.isNumber() && value.asDouble() >= 0, "a number")
        .asDouble(fallback);
  }

  /** A time such as {@code "8 slots + 5 s"}. */
  public long millis(String name, String fallback) {
    return parseMillis(name, text(name, fallback));
  }

  /** A time, or a list of the least and the most. */
  public Span span(String name, String fallback) {
    List<String> ends = has(name) ? texts(name) : List.of(fallback);
    if (ends.isEmpty() || ends.size() > 2) {
      throw wrong(name, "must be a time, or the least and the most");
    }
    Span span = new Span(parseMillis(name, ends.getFirst()), parseMillis(name, ends.getLast()));
    if (span.leastMillis() > span.mostMillis()) {
      throw wrong(name, "must give the least time first");
    }
    return span;
  }

  /** A number as it is, or a time in seconds. */
  public double quantity(String name, double fallback) {
    return values.path(name).isString() ? millis(name, "") / 1e3 : number(name, fallback);
  }

  /** Host numbers, written like {@code "0-32,40"}. */
  public List<Integer> hosts(String name) {
    List<Integer> hosts = new ArrayList<>();
    for (String part : has(name) ? text(name, "").split(",") : new String[0]) {
      Matcher range = RANGE.matcher(part.strip());
      if (!range.matches()) {
        throw wrong(name, "must be host numbers like \"0-32,40\"");
      }
      int last = Integer.parseInt(range.group(range.group(2) == null ? 1 : 2));
      IntStream.rangeClosed(Integer.parseInt(range.group(1)), last).forEach(hosts::add);
    }
    return hosts;
  }

  /** A table that is passed on unread, by dotted name. */
  public Map<String, Object> passedOn(String name) {
    Map<String, Object> flat = new TreeMap<>();
    flatten("", get(name, JsonNode::isObject, "a table"), flat);
    return flat;
  }

  public void refuseUnknown() {
    for (String name : values.propertyNames()) {
      if (!known.contains(name)) {
        throw wrong(name, "is not known. Here a scenario can set: " + String.join(", ", known));
      }
    }
    children.forEach(Section::refuseUnknown);
  }

  public OperatorError wrong(String name, String problem) {
    return new OperatorError("in the scenario, " + prefix + name + " " + problem);
  }

  private Section child(String name, JsonNode table) {
    Section child = new Section(prefix + name + ".", table, slotMillis, unitMillis);
    children.add(child);
    return child;
  }

  private long parseMillis(String name, String text) {
    double millis = 0;
    for (String part : text.split("\\+", -1)) {
      Matcher term = TERM.matcher(part.strip());
      if (!term.matches()) {
        throw wrong(name, "must be a time like \"90 s\", \"2 min\" or \"8 slots + 500 ms\"");
      }
      long unit =
          switch (term.group(2)) {
            case "ms" -> 1;
            case "s" -> 1_000;
            case "min" -> 60_000;
            case "U" -> unitMillis;
            default -> slotMillis;
          };
      millis += Double.parseDouble(term.group(1)) * unit;
    }
    return Math.round(millis);
  }

  private static void flatten(String prefix, JsonNode table, Map<String, Object> flat) {
    table.forEachEntry((name, value) -> {
      if (value.isObject()) {
        flatten(prefix + name + ".", value, flat);
      } else {
        flat.put(prefix + name, JsonMapper.shared().treeToValue(value, Object.class));
      }
    });
  }

  private static Stream<JsonNode> items(JsonNode value) {
    return value.isArray() || value.isMissingNode() ? value.valueStream() : Stream.of(value);
  }

  private JsonNode get(String name, Predicate<JsonNode> isRight, String expected) {
    if (has(name) && !isRight.test(values.get(name))) {
      throw wrong(name, "must be " + expected + ", not " + values.get(name));
    }
    return values.path(name);
  }
}
