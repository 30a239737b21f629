# Letting V8 check a program's types

Ordo had its own type checker for WebAssembly, and had to shrink. V8 has one too, but accepts more than P1 does. Ordo now asks V8 first, and
then refuses the later instructions, types and sections itself. That removed about 190 lines.

The first version passed all 280 vectors and was wrong. We compared it with the old checker on mutated modules and random
unreachable code, and one of 618,000 differed. In unreachable code, `select` can give an operand of unknown type. WebAssembly 1.0 gives that operand
its label's type at a `br_if`, and V8 11 leaves it unknown. Ordo would have accepted an upgrade that other nodes refuse.

So V8 is also shown a copy of the module, in which each `br_if` that carries a value is overwritten by an addition of the same type. After that, 964,000
modules gave the same verdict under both checkers, and the 268,000 valid ones gave the same metered code. The case has vectors now. The old checker is in `059bbc1`.

The cost is that a new release of Node could change a verdict. Run the vectors before trusting one.

## Undone

*2027-01-05*

That cost was too high for a reference node, and the limit on its lines is gone. Ordo's own checker is back, and V8 is no longer asked whether a program is valid.
If V8 ever refuses to compile a valid program, that is a local fault (X6), which stops the node and judges no block.
