/** The version that a block's program states (P12). */

import type { Header } from "../core/codec/block.js";
import {
  EMPTY,
  encode,
  fixedHex,
  struct,
  text,
  tryDecode,
  u32,
  u8,
  vec,
} from "../core/codec/scale.js";
import type { Node } from "../node/node.js";

const RuntimeVersion = struct({
  specName: text,
  implName: text,
  authoringVersion: u32,
  specVersion: u32,
  implVersion: u32,
  apis: vec(struct({ id: fixedHex(8), version: u32 })),
  transactionVersion: u32,
  stateVersion: u8,
  rest: { read: (reader) => reader.take(reader.remaining), write: (rest: Buffer) => rest },
});

/** Nothing if the section is missing or malformed, which does not make a program invalid. */
function versionAt({ chain }: Node, header: Header) {
  const section = chain.customSection(header, "runtime_version");
  return section && tryDecode(RuntimeVersion, section);
}

export function runtimeVersion(node: Node, header: Header) {
  const version = versionAt(node, header);
  if (!version) return null;
  return { ...version, apis: version.apis.map((api) => [api.id, api.version]), rest: undefined };
}

export function encodedVersion(node: Node, header: Header): Buffer | undefined {
  const version = versionAt(node, header);
  return version && encode(RuntimeVersion, { ...version, rest: EMPTY });
}
