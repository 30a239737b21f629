/** What people are shown as the chain's name and its token (X9.1). */

import { isUtf8 } from "node:buffer";
import { bytes, struct, tryDecode } from "../core/codec/scale.js";
import type { Trie } from "../core/trie/trie.js";

const KEY = Buffer.from(":chain");
const Stored = struct({ name: bytes(64), token: bytes(12) });
const DEFAULT = { name: "Tessera", token: "TSR" };

export function chainNameIn(state: Pick<Trie, "get">): typeof DEFAULT {
  const value = state.get(KEY);
  const stored = value && tryDecode(Stored, value);
  if (!stored || stored.name.length === 0 || !isUtf8(stored.name)) return DEFAULT;
  const token = stored.token.toString("latin1");
  return /^[A-Za-z0-9]+$/.test(token) ? { name: stored.name.toString(), token } : DEFAULT;
}
