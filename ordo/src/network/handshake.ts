/** What both threads need of a TLS handshake (N1). */

import type { KeyObject } from "node:crypto";
import type { TLSSocket } from "node:tls";
import type { Key } from "../core/codec/block.js";
import { toHex } from "../core/codec/scale.js";

export const HANDSHAKE_MILLIS = 5000;

/** Call it once for a socket: Node 20 gives a client the certificate only the first time. */
export function remoteIdentity(socket: TLSSocket): Key | undefined {
  const key = socket.getPeerX509Certificate()?.publicKey;
  return key?.asymmetricKeyType === "ed25519" ? rawKey(key) : undefined;
}

export function rawKey(key: KeyObject): Key {
  return toHex(key.export({ type: "spki", format: "der" }).subarray(-32));
}
