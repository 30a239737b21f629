package kestrel.sandbox;

/** The ways in which code can fail to be a program, each with the rule that it breaks. */
public enum Flaw {
  MAGIC("P1", "it is not a WebAssembly 1.0 binary"),
  TRUNCATED("P1", "it ends in the middle of something"),
  LEFTOVER("P1", "a section or body is longer than its content"),
  INTEGER("P1", "an integer is too long or too large"),
  UTF8("P1", "a name is not UTF-8"),
  SECTION("P1", "a section is unknown, repeated or out of order"),
  TAG("P1", "a type, kind or flag is unknown"),
  RESERVED_BYTE("P1", "a reserved byte is not zero"),
  OPCODE("P1", "an instruction is not in WebAssembly 1.0, nor allowed by P13"),
  INDEX("P1", "an index names nothing"),
  RESULTS("P1", "a type has more than one result"),
  BODY_COUNT("P1", "functions and bodies differ in number"),
  TABLE("P1", "there are two tables, or a maximum below the minimum"),
  DUPLICATE_EXPORT("P1", "two exports share a name"),
  OPERANDS("P1", "an instruction or block has the wrong operands"),
  STRAY_ELSE("P1", "an else has no if"),
  ALIGNMENT("P1", "an alignment is above the natural one"),
  IMMUTABLE_GLOBAL("P1", "an immutable global is set"),
  FLOAT("P2", "it uses floating point"),
  START("P2", "it has a start function"),
  MEMORY(
      "P3", "its one memory must be env.memory, of 1 to 16 pages (32 by P13) and with no maximum"),
  IMPORT("P3", "an import is unknown, repeated or of the wrong type"),
  HEAP_BASE("P4", "it exports no immutable i32 global __heap_base"),
  ENTRY("P4", "an entry is missing or of the wrong type"),
  EXPORT("P4", "an export is not a function"),
  IMPORT_EXPOSED("P4", "an imported function is exported or in the table"),
  INITIALIZER("P5", "an initializer is not one constant of the right type"),
  SEGMENT("P5", "a segment does not fit"),
  HEAP_BEYOND_MEMORY("P5", "__heap_base is beyond the memory"),
  LIMIT("P6 or P13", "a limit is exceeded");

  private final String rule;
  private final String meaning;

  Flaw(String rule, String meaning) {
    this.rule = rule;
    this.meaning = meaning;
  }

  @Override
  public String toString() {
    return rule + ": " + meaning;
  }
}
