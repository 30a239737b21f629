/** The node's identity, and the self-signed certificate that carries it (N1). */

import { createPrivateKey, createPublicKey, generateKeyPairSync, sign } from "node:crypto";
import type { KeyObject } from "node:crypto";
import { existsSync, readdirSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { hostname } from "node:os";
import { dirname, join } from "node:path";
import { hashOf } from "../core/crypto.js";
import {
  createUnlessPresent,
  makeFolder,
  readIfPresent,
  removeFile,
  replaceFile,
} from "../disk.js";
import { report } from "../report.js";
import { rawKey } from "./handshake.js";

export type Identity = ReturnType<typeof identityOf>;

export function newIdentityKey(): string {
  const { privateKey } = generateKeyPairSync("ed25519");
  return privateKey.export({ type: "pkcs8", format: "pem" }) as string;
}

type Folders = { data: string; mirror: string };

export const identityFile = (data: string) => join(data, "identity.pem");

/** R5.4: lists, pins and signers know a node by its identity. Machines may share a mirror. */
function copyFile({ data, mirror }: Folders): string {
  return join(mirror, "keepers", `${hashOf(Buffer.from(`${hostname()} ${data}`))}.pem`);
}

/** A folder that no node has run on takes the copy, so deleting the file alone gives a new one. */
export async function loadIdentity(folders: Folders): Promise<Identity> {
  const file = identityFile(folders.data);
  const own = await readIdentity(file);
  if (own) return own;
  const hasRun = existsSync(join(folders.data, "operator-address"));
  const copy = !hasRun && existsSync(copyFile(folders)) && (await readIdentity(copyFile(folders)));
  await createUnlessPresent(file, copy ? copy.tls.key : newIdentityKey());
  return (await readIdentity(file))!;
}

export async function copyIdentity(folders: Folders, { tls }: Identity): Promise<void> {
  const file = copyFile(folders);
  try {
    await makeFolder(dirname(file));
    await replaceFile(file, tls.key);
    // A new node at a path that this one has left must not become its twin.
    for (const name of readdirSync(dirname(file)).filter((it) => it.endsWith(".pem"))) {
      const other = join(dirname(file), name);
      const pem = await readFile(other, "utf8").catch(() => "");
      if (other !== file && pem === tls.key) await removeFile(other);
    }
  } catch (error) {
    report(`WARNING: the identity would be lost with the data folder: ${(error as Error).message}`);
  }
}

export async function readIdentity(file: string): Promise<Identity | undefined> {
  const pem = await readIfPresent(file);
  try {
    return pem && identityOf(String(pem));
  } catch (error) {
    throw new Error(
      `${file} holds no Ed25519 key (${(error as Error).message}). Restore it, or delete it to get ` +
        `a new identity, which a signer must then be given`,
    );
  }
}

export function identityOf(pem: string) {
  const secret = createPrivateKey(pem);
  const lines = certificate(secret).toString("base64").replace(/.{64}/g, "$&\n").trim();
  const cert = `-----BEGIN CERTIFICATE-----\n${lines}\n-----END CERTIFICATE-----\n`;
  // No authority vouches for a peer: the handshake proves its key, and only that matters.
  const tls = { key: pem, cert, minVersion: "TLSv1.3" as const, rejectUnauthorized: false };
  const key = rawKey(createPublicKey(secret));
  return { key, secret: secret.export({ type: "pkcs8", format: "der" }), tls };
}

/** One DER element, of fewer than 256 bytes. */
function der(tag: number, ...parts: (Buffer | number[] | string)[]): Buffer {
  const content = Buffer.concat(parts.map((part) => Buffer.from(part as Buffer)));
  const length = content.length < 128 ? [content.length] : [0x81, content.length];
  return Buffer.concat([Buffer.from([tag, ...length]), content]);
}

/** Node can read X.509 but not write it. This is the least that RFC 5280 allows. */
function certificate(secret: KeyObject): Buffer {
  const [INTEGER, BITS, OID, TEXT, SEQUENCE, SET] = [0x02, 0x03, 0x06, 0x0c, 0x30, 0x31];
  const ed25519 = der(SEQUENCE, der(OID, [0x2b, 0x65, 0x70]));
  const commonName = der(SEQUENCE, der(OID, [0x55, 0x04, 0x03]), der(TEXT, "ordo"));
  const name = der(SEQUENCE, der(SET, commonName));
  const forever = der(SEQUENCE, der(0x17, "700101000000Z"), der(0x18, "99991231235959Z"));
  const key = createPublicKey(secret).export({ type: "spki", format: "der" });
  const version3 = der(0xa0, der(INTEGER, [2]));
  const signed = der(SEQUENCE, version3, der(INTEGER, [1]), ed25519, name, forever, name, key);
  return der(SEQUENCE, signed, ed25519, der(BITS, [0], sign(null, signed, secret)));
}
