/** The node's identity, and the self-signed certificate that carries it (N1). */

import { createPrivateKey, createPublicKey, generateKeyPairSync, sign } from "node:crypto";
import type { KeyObject } from "node:crypto";
import { lstatSync } from "node:fs";
import { hostname } from "node:os";
import { dirname, join } from "node:path";
import { hashOf } from "../core/crypto.js";
import {
  createUnlessPresent,
  isPresent,
  makeFolder,
  namesIn,
  readIfPresent,
  readNowIfPresent,
  removeFile,
  replaceFile,
  setAside,
  unlessForbidden,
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

/** Most changes to a secret give another sound one, so its file also says which it should be. */
const CHECK_LINE = /^identity (0x[0-9a-f]{64})$/m;

function withCheckLine({ key, tls }: Identity): string {
  return CHECK_LINE.test(tls.key) ? tls.key : `${tls.key.trimEnd()}\nidentity ${key}\n`;
}

/** A folder that no node has run on takes the copy, so deleting the file alone gives a new one. */
export async function loadIdentity(folders: Folders): Promise<Identity> {
  const file = identityFile(folders.data);
  const own = await readIdentity(file, copyFile(folders));
  if (own) return own;
  const hasRun = isPresent(join(folders.data, "operator-address"));
  const copy = hasRun ? undefined : await readIdentity(copyFile(folders));
  await createUnlessPresent(file, withCheckLine(copy ?? identityOf(newIdentityKey())));
  return (await readIdentity(file))!;
}

export async function copyIdentity(folders: Folders, identity: Identity): Promise<void> {
  const [own, file] = [identityFile(folders.data), copyFile(folders)];
  const pem = withCheckLine(identity);
  const isSame = (stored?: Buffer) =>
    [pem, pem.replace(CHECK_LINE, "")].some((it) => it.trim() === `${stored}`.trim());
  try {
    await makeFolder(dirname(file));
    const earlier = await readIfPresent(file);
    if (earlier && !isSame(earlier)) {
      report(
        `WARNING: the identity in ${own} is not the one that was last used there. ` +
          `If that is not meant, stop the node, and put ${await setAside(file)} in its place`,
      );
    }
    await replaceFile(file, pem);
    // Earlier releases wrote no such line. A link is the operator's, and stays one.
    if (pem !== identity.tls.key && lstatSync(own).isFile()) await replaceFile(own, pem);
    // A new node at a path that this one has left must not become its twin.
    for (const name of namesIn(dirname(file)).filter((it) => it.endsWith(".pem"))) {
      const other = join(dirname(file), name);
      if (other !== file && isSame(unlessForbidden(() => readNowIfPresent(other))))
        await removeFile(other);
    }
  } catch (error) {
    report(`WARNING: the identity would be lost with the data folder: ${(error as Error).message}`);
  }
}

export async function readIdentity(file: string, copy?: string): Promise<Identity | undefined> {
  const pem = (await readIfPresent(file))?.toString();
  if (pem === undefined) return undefined;
  try {
    const identity = identityOf(pem);
    const [, stated = identity.key] = CHECK_LINE.exec(pem) ?? [];
    if (stated !== identity.key) throw new Error(`it is damaged, and should hold ${stated}`);
    return identity;
  } catch (error) {
    throw new Error(
      `${file} holds no sound identity (${(error as Error).message}). Restore it${copy ? ` from ${copy}` : ""}, ` +
        `or delete it to get a new one, which a signer must then be given`,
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
