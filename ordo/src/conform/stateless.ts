/** The operations that need no chain (C1, C2). */

import type { TracedCall } from "../core/execution/execution.js";
import { executeWitness } from "../core/execution/witness.js";
import { Block, hashIn, Header, Witness } from "../core/codec/block.js";
import {
  compact,
  decode,
  fromHex,
  natural,
  toHex,
  tryDecode,
  type Codec,
} from "../core/codec/scale.js";
import { Heartbeat, Justification, Vote } from "../core/codec/votes.js";
import { SCHEMES, SIGNATURE_BYTES } from "../core/crypto.js";
import { Message } from "../network/messages.js";
import type { HostCall } from "../core/sandbox/machine.js";
import { flawIn } from "../core/sandbox/module.js";
import { MAX_KEY_BYTES, MAX_VALUE_BYTES, Overlay } from "../core/sandbox/overlay.js";
import { Program } from "../core/sandbox/program.js";
import { trieInMemory, type Writes } from "../core/trie/edit.js";
import { provenTrie } from "../core/trie/proof.js";
import { listOf, result, substitutesIn, text, traceFor, type Request } from "./request.js";

const TYPES = new Map<unknown, Codec<unknown>>([
  ["compact", compact],
  ["header", Header],
  ["block", Block],
  ["vote", Vote],
  ["heartbeat", Heartbeat],
  ["justification", Justification],
  ["message", Message],
]);

function pairsIn(value: unknown, maxKeyBytes = Infinity, maxValueBytes = Infinity): Writes {
  const pairs: Writes = new Map();
  for (const pair of listOf(value, (pair) => listOf(pair, fromHex))) {
    if (pair.length !== 2) throw new Error("a pair is a key and a value");
    if (pair[0].length > maxKeyBytes || pair[1].length > maxValueBytes) {
      throw new Error("a key or a value is too large");
    }
    const key = pair[0].toString("hex");
    if (pairs.has(key)) throw new Error("a key is repeated");
    pairs.set(key, pair[1]);
  }
  return pairs;
}

export const STATELESS = {
  trie_root: (request: Request) => ({ root: trieInMemory(pairsIn(request.pairs)).root }),

  verify(request: Request) {
    const [key, message, signature] = [request.key, request.message, request.signature].map(
      fromHex,
    );
    const scheme = (["sr25519", "ecdsa"] as const).find((it) => request[it] === true) ?? "ed25519";
    const fits = key.length === 32 && signature.length === SIGNATURE_BYTES[scheme];
    return { valid: fits && SCHEMES[scheme](key, message, signature) };
  },

  check_code(request: Request) {
    const reason = flawIn(fromHex(request.code));
    return { valid: reason === undefined, reason };
  },

  decode(request: Request) {
    const codec = TYPES.get(request.type);
    if (!codec) throw new Error("there is no such type");
    return { valid: tryDecode(codec, fromHex(request.bytes)) !== undefined };
  },

  read_proof({ root, proof, key }: Request) {
    const value = provenTrie(hashIn(root), listOf(proof, fromHex)).get(fromHex(key));
    return { value: value && toHex(value) };
  },

  call(request: Request) {
    const pairs = pairsIn(request.pairs ?? [], MAX_KEY_BYTES, MAX_VALUE_BYTES);
    const state = new Overlay(trieInMemory(pairs));
    const host = traceFor<HostCall>(request);
    const { aborted, fuel, output } = Program.of(fromHex(request.code)).call({
      entry: text(request.entry),
      input: fromHex(request.input),
      fuel: natural(request.fuel),
      state,
      trace: host,
    });
    const writes = state.changes
      .sort((a, b) => a.key.compare(b.key))
      .map(({ key, value }) => [toHex(key), value ? toHex(value) : null]);
    return { aborted, fuel, output: toHex(output), writes, host };
  },

  execute_witness(request: Request) {
    const witness = decode(Witness, fromHex(request.witness));
    const calls = traceFor<TracedCall>(request);
    return result(
      witness.block.header,
      executeWitness(witness, calls, substitutesIn(request)),
      calls,
    );
  },
};
