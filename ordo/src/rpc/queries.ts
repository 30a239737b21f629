/** `state_call`: the program's queries, and those that the node answers for it (R1). */

import { contextAfter } from "../core/execution/execution.js";
import type { Header } from "../core/codec/block.js";
import { bytes, encode, option, toHex, tryDecode, u32, vec } from "../core/codec/scale.js";
import type { Node } from "../node/node.js";
import type { Work } from "./clients.js";
import { RpcError } from "./params.js";
import { nextNonce } from "./payments.js";
import { encodedVersion } from "./version.js";

/** The entries that the host drives (X1). */
const NO_QUERY = /^Tessera_(begin|admit|dispatch|end|validate|nonce)$/;
const DRY_RUN = "BlockBuilder_apply_extrinsic";
/** A later version is above 14, and has no leading zero. */
const METADATA = /^tessera_metadata(?:_v(1[5-9]|[2-9]\d|[1-9]\d{2,8}))?$/;
/** That of the section whose name gives none. */
const FIRST_VERSION = 14;

function metadataByVersion({ chain }: Node, at: Header): Map<number, Buffer> {
  const sections = [...chain.program(at).module.customSections];
  return new Map(
    sections.flatMap(([name, contents]) => {
      const [isMetadata, version = FIRST_VERSION] = METADATA.exec(name) ?? [];
      return isMetadata ? [[Number(version), contents] as const] : [];
    }),
  );
}

function answer(node: Node, name: string, data: Buffer, at: Header): Buffer | undefined {
  const { chain, store } = node;
  if (name === "Core_version" && !chain.exports(at, name)) return encodedVersion(node, at);
  switch (name) {
    case "Metadata_metadata":
      const first = metadataByVersion(node, at).get(FIRST_VERSION);
      return first && encode(bytes(), first);
    case "Metadata_metadata_versions":
      return encode(
        vec(u32),
        [...metadataByVersion(node, at).keys()].sort((a, b) => a - b),
      );
    case "Metadata_metadata_at_version":
      const version = tryDecode(u32, data);
      if (version === undefined) return undefined;
      return encode(option(bytes()), metadataByVersion(node, at).get(version) ?? null);
    default:
      if (NO_QUERY.test(name) || !chain.exports(at, name)) return undefined;
      if (name === DRY_RUN && chain.wouldAbort(at, data)) return undefined;
      const { aborted, output } = chain.ask(
        at,
        name,
        Buffer.concat([contextAfter(store.genesis, at), data]),
      );
      return aborted ? undefined : output;
  }
}

/** `isAtHead` says that the client named no block, so a nonce counts what waits too. */
export function* query(
  node: Node,
  name: unknown,
  data: Buffer,
  at: Header,
  isAtHead: boolean,
): Work<string> {
  const output = typeof name === "string" && answer(node, name, data, at);
  if (!output) throw new RpcError("params", "there is no such query, or it has aborted");
  if (!isAtHead || name !== "AccountNonceApi_account_nonce") return toHex(output);
  return yield* nextNonce(node, toHex(data), (nonce) => toHex(encode(u32, nonce)));
}
