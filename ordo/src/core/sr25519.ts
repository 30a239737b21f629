/**
 * Checks sr25519 signatures with the Polkadot project's build of Schnorrkel. Its own loader would cost
 * every thread a quarter of a second and 15 MB at each start, and could not wait until it is needed.
 */

import { createRequire } from "node:module";
import { inflateSync } from "node:zlib";

interface Library {
  memory: WebAssembly.Memory;
  __wbindgen_malloc(length: number): number;
  /** It takes the address and the length of each operand, and frees them. */
  ext_sr_verify(...operands: number[]): number;
}

let library: Library | undefined;

function load(): Library {
  const { bytes } = createRequire(import.meta.url)("@polkadot/wasm-crypto-wasm/cjs/bytes");
  const module = new WebAssembly.Module(inflateSync(Buffer.from(bytes, "base64")));
  // Its imports all serve to draw random numbers, which a check does not.
  const refusing = ({ name }: { name: string }) => [
    name,
    () => {
      throw new Error(`it called ${name}`);
    },
  ];
  const wbg = Object.fromEntries(WebAssembly.Module.imports(module).map(refusing));
  return new WebAssembly.Instance(module, { wbg }).exports as unknown as Library;
}

export function sr25519Verify(signature: Buffer, message: Buffer, key: Buffer): boolean {
  const { memory, __wbindgen_malloc: allocate, ext_sr_verify: verify } = (library ??= load());
  const operands = [signature, message, key].flatMap((bytes) => {
    const at = allocate(bytes.length);
    new Uint8Array(memory.buffer).set(bytes, at);
    return [at, bytes.length];
  });
  return verify(...operands) !== 0;
}
