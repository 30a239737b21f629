package lab.wasm;

import static lab.wasm.Op.I64;

import java.util.List;
import lab.Dice;

/** The part of a random function that calls the host (H1 to H4). */
final class HostCalls {
  private static final int MAX_KEY_BYTES = 512;
  private static final int SMALLEST_PROGRAM_BYTES = Boundaries.smallest().encode().length;

  private final RandomFunction function;
  private final Dice dice;

  HostCalls(RandomFunction function, Dice dice) {
    this.function = function;
    this.dice = dice;
  }

  void statement() {
    switch (dice.nextInt(8)) {
      case 0, 1, 2 -> set();
      case 3, 4 -> clear();
      case 5 -> digestResult(HostFunction.GET);
      default -> digestResult(HostFunction.NEXT_KEY);
    }
  }

  /** A pointer or a span is a value too: it shows where the allocator stands. */
  void value(int type) {
    switch (dice.nextInt(5)) {
      case 0, 1 -> allocate();
      case 2 -> hash();
      case 3 -> verify();
      default -> {
        key();
        call(dice.oneIn(2) ? HostFunction.GET : HostFunction.NEXT_KEY);
        code().op(Op.I32_WRAP);
      }
    }
    function.values().widen(type);
  }

  private void set() {
    if (dice.oneIn(40)) {
      code().span(Layout.CODE_KEY, dice.oneIn(4) ? 5 : 10);
      code().span(Layout.PROGRAM, SMALLEST_PROGRAM_BYTES - (function.risks() ? 1 : 0));
    } else {
      key();
      bytes();
    }
    call(HostFunction.SET);
  }

  private void clear() {
    key();
    call(HostFunction.CLEAR);
  }

  /** Hashes what the host returned, so that each byte of it counts. */
  private void digestResult(HostFunction lookup) {
    key();
    call(lookup);
    call(HostFunction.BLAKE2_128);
    code().access(Op.I64_LOAD, 0);
    Scope.digest(code(), I64);
  }

  private void allocate() {
    if (function.risks()) {
      code().i32(dice.oneOf(List.of(-1, -8, Integer.MAX_VALUE, 1 << 24, 255 << 16)));
    } else if (dice.oneIn(5)) {
      // Up to the end of memory, give or take a byte: the page must be added exactly when needed.
      function.values().beforeMemoryEnd(dice.nextInt(3) - 1);
      code().i32(0);
      call(HostFunction.MALLOC);
      code().op(Op.I32_SUB).i32(0x1f_ffff).op(Op.I32_AND);
    } else {
      function.values().masked(dice.oneIn(6) ? 0x1_ffff : 31);
    }
    call(HostFunction.MALLOC);
  }

  private void hash() {
    bytes();
    call(dice.oneIn(2) ? HostFunction.BLAKE2_128 : HostFunction.BLAKE2_256);
    if (dice.oneIn(2)) {
      code().access(Op.I32_LOAD, dice.nextInt(13));
    }
  }

  private void verify() {
    boolean isEcdsa = dice.oneIn(4);
    pointer(Layout.SIGNATURE, isEcdsa ? 65 : 64);
    bytes();
    pointer(Layout.PUBLIC_KEY, 32);
    if (isEcdsa) {
      function.indexed(Op.CALL, function.scope.ecdsaStub);
    } else {
      call(dice.oneIn(3) ? HostFunction.VERIFY_SR25519 : HostFunction.VERIFY);
    }
  }

  private void pointer(int usual, int length) {
    if (dice.oneIn(4)) {
      function.values().beforeMemoryEnd(function.risks() ? length - 1 : length);
    } else {
      code().i32(dice.oneIn(4) ? dice.nextInt(32) : usual);
    }
  }

  private void key() {
    if (dice.oneIn(30)) {
      code().span(Layout.KEYS, MAX_KEY_BYTES + (function.risks() ? 1 : -dice.nextInt(2)));
    } else if (function.risks()) {
      code().span(Layout.CODE_KEY, dice.oneOf(List.of(4, 5, 6, 10)));
    } else if (dice.oneIn(2)) {
      code().span(Layout.KEYS + dice.nextInt(Layout.KEY_STARTS), dice.nextInt(Layout.KEY_LENGTHS));
    } else {
      function.values().masked(Layout.KEY_STARTS - 1);
      code().i32(Layout.KEYS).op(Op.I32_ADD, Op.I64_EXTEND_U);
      code().i64(dice.nextInt(Layout.KEY_LENGTHS)).joinSpan();
    }
  }

  /** A span: mostly of scratch memory, at times one that ends with the memory or past it. */
  private void bytes() {
    if (function.risks()) {
      code().i64(dice.oneOf(List.of(-1L, 0xffff_ffffL, 1L << 63, 1L << 32 | 0xffff_ffffL)));
    } else if (dice.oneIn(10)) {
      int length = dice.nextInt(2) * dice.nextInt(40);
      function.values().beforeMemoryEnd(length - (function.risks() ? 1 : 0));
      code().op(Op.I64_EXTEND_U).i64(length).joinSpan();
    } else {
      code().span(dice.nextInt(64), dice.oneIn(8) ? dice.nextInt(300) : dice.nextInt(40));
    }
  }

  private void call(HostFunction host) {
    function.indexed(Op.CALL, function.scope.assembly.indexOf(host));
  }

  private Code code() {
    return function.code();
  }
}
