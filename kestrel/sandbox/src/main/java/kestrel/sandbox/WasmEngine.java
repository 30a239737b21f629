package kestrel.sandbox;

/**
 * The two ways to run a program. They share the validator, the memory and the host, and no more.
 */
public enum WasmEngine {
  /** To JVM bytecode, which the JIT then compiles. */
  COMPILER,

  /** Several times slower, but the JIT sees nothing of the program. For a second opinion. */
  INTERPRETER
}
