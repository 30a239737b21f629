# Programs in Rust

rustc's output broke five of the rules for a valid program. Which programs are valid is consensus, so we left the rules, and added a build step. It uses Binaryen, which the shipped program's compiler already brings.

| Tried | Result |
|---|---|
| `no_std` with `alloc` | Rust 1.63, which is Debian 12's, then needs an unstable feature. With `std` the template is 26 kB, metadata included |
| Telling the linker to use no bulk memory, so that it adds no start function | That cured Rust 1.96, and gave 1.63 a start function |
| Emptying the linker's start function, which only zeroes memory | Kept. Both versions' programs were enacted on a network of both clients, paid, and were replaced |
