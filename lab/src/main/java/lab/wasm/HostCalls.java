package lab.wasm;

import static lab.wasm.Op.I64;

import java.util.List;

/** The part of a random function that calls the host (H1 to H4). */
final class HostCalls {
  private static final int MAX_KEY_BYTES = 512;
  private static final int SMALLEST_PROGRAM_BYTES = Boundaries.smallest().encode().length;

  private final RandomFunction function;

  HostCalls(RandomFunction function) {
    this.function = function;
  }

  void statement() {
    switch (below(8)) {
      case 0, 1, 2 -> set();
      case 3, 4 -> clear();
      case 5 -> digestResult(Host.GET);
      default -> digestResult(Host.NEXT_KEY);
    }
  }

  /** A pointer or a span is a value too: it shows where the allocator stands. */
  void value(int type) {
    switch (below(5)) {
      case 0, 1 -> allocate();
      case 2 -> hash();
      case 3 -> verify();
      default -> {
        key();
        call(function.oneIn(2) ? Host.GET : Host.NEXT_KEY);
        code().op(Op.I32_WRAP);
      }
    }
    function.values().widen(type);
  }

  private void set() {
    if (function.oneIn(40)) {
      code().span(Layout.CODE_KEY, function.oneIn(4) ? 5 : 10);
      code().span(Layout.PROGRAM, SMALLEST_PROGRAM_BYTES - (function.risks() ? 1 : 0));
    } else {
      key();
      bytes();
    }
    call(Host.SET);
  }

  private void clear() {
    key();
    call(Host.CLEAR);
  }

  /** Hashes what the host returned, so that each byte of it counts. */
  private void digestResult(Host lookup) {
    key();
    call(lookup);
    call(Host.BLAKE2_128);
    code().access(Op.I64_LOAD, 0);
    Scope.digest(code(), I64);
  }

  private void allocate() {
    if (function.risks()) {
      code().i32(function.anyOf(List.of(-1, -8, Integer.MAX_VALUE, 1 << 24, 255 << 16)));
    } else if (function.oneIn(5)) {
      // Up to the end of memory, give or take a byte: the page must be added exactly when needed.
      function.values().beforeMemoryEnd(below(3) - 1);
      code().i32(0);
      call(Host.MALLOC);
      code().op(Op.I32_SUB).i32(0x1f_ffff).op(Op.I32_AND);
    } else {
      function.values().masked(function.oneIn(6) ? 0x1_ffff : 31);
    }
    call(Host.MALLOC);
  }

  private void hash() {
    bytes();
    call(function.oneIn(2) ? Host.BLAKE2_128 : Host.BLAKE2_256);
    if (function.oneIn(2)) {
      code().access(Op.I32_LOAD, below(13));
    }
  }

  private void verify() {
    pointer(Layout.SIGNATURE, 64);
    bytes();
    pointer(Layout.PUBLIC_KEY, 32);
    call(Host.VERIFY);
  }

  private void pointer(int usual, int length) {
    if (function.oneIn(4)) {
      function.values().beforeMemoryEnd(function.risks() ? length - 1 : length);
    } else {
      code().i32(function.oneIn(4) ? below(32) : usual);
    }
  }

  private void key() {
    if (function.oneIn(30)) {
      code().span(Layout.KEYS, MAX_KEY_BYTES + (function.risks() ? 1 : -below(2)));
    } else if (function.risks()) {
      code().span(Layout.CODE_KEY, function.anyOf(List.of(4, 5, 6, 10)));
    } else if (function.oneIn(2)) {
      code().span(Layout.KEYS + below(Layout.KEY_STARTS), below(Layout.KEY_LENGTHS));
    } else {
      function.values().masked(Layout.KEY_STARTS - 1);
      code().i32(Layout.KEYS).op(Op.I32_ADD, Op.I64_EXTEND_U);
      code().i64(below(Layout.KEY_LENGTHS)).joinSpan();
    }
  }

  /** A span: mostly of scratch memory, at times one that ends with the memory or past it. */
  private void bytes() {
    if (function.risks()) {
      code().i64(function.anyOf(List.of(-1L, 0xffff_ffffL, 1L << 63, 1L << 32 | 0xffff_ffffL)));
    } else if (function.oneIn(10)) {
      int length = below(2) * below(40);
      function.values().beforeMemoryEnd(length - (function.risks() ? 1 : 0));
      code().op(Op.I64_EXTEND_U).i64(length).joinSpan();
    } else {
      code().span(below(64), function.oneIn(8) ? below(300) : below(40));
    }
  }

  private void call(Host host) {
    function.indexed(Op.CALL, function.scope.assembly.indexOf(host));
  }

  private int below(int bound) {
    return function.random.nextInt(bound);
  }

  private Code code() {
    return function.code();
  }
}
