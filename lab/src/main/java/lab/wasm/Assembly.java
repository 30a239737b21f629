package lab.wasm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.protocol.scale.ScaleWriter;

/** A module being put together. It checks nothing, so that it can hold an invalid one. */
public final class Assembly {
  private static final int HEADER_BYTES = 8;
  public static final List<String> ENTRIES =
      List.of(
          "Tessera_begin",
          "Tessera_admit",
          "Tessera_dispatch",
          "Tessera_end",
          "Tessera_validate",
          "Tessera_nonce");

  static final int PAGE_BYTES = 65_536;

  /** Format 14, with the empty tuple as its only type, and no pallet. */
  private static final byte[] LEAST_METADATA = {
    'm', 'e', 't', 'a', 14, 4, 0, 0, 0, 4, 0, 0, 0, 0, 4, 0, 0
  };

  /** In the order of their ids, which start at 1. */
  enum Section {
    TYPE,
    IMPORT,
    FUNCTION,
    TABLE,
    MEMORY,
    GLOBAL,
    EXPORT,
    START,
    ELEMENT,
    CODE,
    DATA;

    int id() {
      return ordinal() + 1;
    }
  }

  private final Map<Section, List<byte[]>> sections = new EnumMap<>(Section.class);
  private final List<HostFunction> imports;
  private final List<Body> bodies = new ArrayList<>();
  private final Code trailer = new Code();
  private boolean isMarked;

  /** Starts with what P3 and P4 ask of all: the memory as import 0, the heap's base as global 0. */
  Assembly(List<HostFunction> imports, int pages, int heapBase) {
    this.imports = imports;
    add(Section.IMPORT, importOf("memory").op(2, 0).number(pages));
    for (HostFunction host : imports) {
      add(Section.IMPORT, importOf(host.importName).with(0, type(host.type())));
    }
    add(Section.GLOBAL, Code.of(Op.I32, 0).i32(heapBase).op(Op.END));
    add(Section.EXPORT, new Code().name("__heap_base").op(3, 0));
  }

  /** The same program under another hash: a custom section is added, of at least four bytes. */
  public static byte[] relabelled(byte[] program, byte[] label) {
    return new Code().raw(program).op(0).sized(Code.of(0).raw(label).toBytes()).toBytes();
  }

  /** The program with sections that the shipped one asks of an upgrade, before any of its own. */
  public static byte[] stamped(byte[] program, long specVersion) {
    byte[] version =
        new ScaleWriter().u8(0).u8(0).u32(1).u32(specVersion).u32(0).u8(0).u32(1).u8(1).toBytes();
    return new Code()
        .raw(Arrays.copyOf(program, HEADER_BYTES))
        .op(0)
        .sized(new Code().name("runtime_version").raw(version).toBytes())
        .op(0)
        .sized(new Code().name("tessera_metadata").raw(LEAST_METADATA).toBytes())
        .raw(Arrays.copyOfRange(program, HEADER_BYTES, program.length))
        .toBytes();
  }

  static Code preamble(boolean isMarked) {
    Code magic = Code.of(0, 'a', 's', 'm');
    return isMarked ? magic.op('T', 'S', 'R', '2') : magic.op(1, 0, 0, 0);
  }

  /** Makes it a program of version 2 (P13). */
  Assembly marked() {
    isMarked = true;
    return this;
  }

  static Code importOf(String name) {
    return new Code().name("env").name(name);
  }

  public byte[] encode() {
    return encode(statements());
  }

  /** The module with only these of its {@link #statements}. */
  public byte[] encode(List<byte[]> statements) {
    Set<byte[]> kept = Collections.newSetFromMap(new IdentityHashMap<>());
    kept.addAll(statements);
    Code module = preamble(isMarked);
    for (Section section : Section.values()) {
      List<byte[]> entries = section == Section.CODE ? code(kept) : entries(section);
      if (!entries.isEmpty()) {
        Code content =
            section == Section.START
                ? Code.of().raw(entries.getFirst())
                : Code.of().vector(entries);
        module.op(section.id()).sized(content.toBytes());
      }
    }
    return module.raw(trailer.toBytes()).toBytes();
  }

  public List<byte[]> statements() {
    return bodies.stream().flatMap(body -> body.statements().stream()).toList();
  }

  List<byte[]> entries(Section section) {
    return sections.computeIfAbsent(section, _ -> new ArrayList<>());
  }

  List<Body> bodies() {
    return bodies;
  }

  /** Bytes to follow the last section. */
  Code trailer() {
    return trailer;
  }

  /** Returns the entry's index in its section. */
  int add(Section section, Code entry) {
    entries(section).add(entry.toBytes());
    return entries(section).size() - 1;
  }

  /** Declares the type afresh each time: engines must compare types by shape, not by index. */
  int type(Type type) {
    return add(Section.TYPE, type.encode());
  }

  int indexOf(HostFunction host) {
    return imports.indexOf(host);
  }

  int nextFunction() {
    return imports.size() + bodies.size();
  }

  int function(int type, Body body) {
    add(Section.FUNCTION, new Code().number(type));
    bodies.add(body);
    return nextFunction() - 1;
  }

  void export(String name, int function) {
    add(Section.EXPORT, new Code().name(name).with(0, function));
  }

  void table(int size) {
    add(Section.TABLE, Code.of(Op.FUNCREF, 0).number(size));
  }

  void elements(int offset, List<Integer> functions) {
    Code segment = Code.of(0).i32(offset).op(Op.END).number(functions.size());
    functions.forEach(segment::number);
    add(Section.ELEMENT, segment);
  }

  void data(int offset, byte[] bytes) {
    add(Section.DATA, Code.of(0).i32(offset).op(Op.END).sized(bytes));
  }

  private List<byte[]> code(Set<byte[]> kept) {
    List<byte[]> entries = new ArrayList<>();
    for (Body body : bodies) {
      List<byte[]> statements = body.statements().stream().filter(kept::contains).toList();
      byte[] encoded = new Body(body.locals(), statements, body.result()).encode();
      entries.add(new Code().sized(encoded).toBytes());
    }
    return entries;
  }
}
