// Signatures that are valid, and slow to verify.

import { createHash } from "node:crypto";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { sr25519PairFromSeed, sr25519Sign } from "@polkadot/util-crypto";
import { concat, hex, type Hex, toUint, uint, unhex } from "../../history/scale.js";
import { Sender } from "./transactions.js";

const { BASE, Fn } = ed25519.Point;
const TORSION = ed25519.Point.fromHex(ED25519_TORSION_SUBGROUP[1]);

function scalarOf(...parts: (Buffer | Hex)[]): bigint {
  return Fn.create(
    toUint(
      createHash("sha512")
        .update(concat(...parts))
        .digest(),
    ),
  );
}

/** Its R has a part of small order. Spec E7 accepts that, and the usual fast verifiers do not. */
export class OddSigner extends Sender {
  readonly id: Hex;
  protected readonly secret: bigint;

  constructor(seed: Hex) {
    super();
    this.secret = scalarOf(seed);
    this.id = `0x${BASE.multiply(this.secret).toHex()}`;
  }

  sign(message: Buffer): Buffer {
    const r = scalarOf(uint(32, this.secret), message);
    const R: Hex = `0x${BASE.multiply(r).add(TORSION).toHex()}`;
    return concat(R, uint(32, Fn.create(r + scalarOf(R, this.id, message) * this.secret)));
  }
}

/** Its R is the identity, with a y that is not reduced. Even verifiers with E7's equation refuse that. */
export class UnreducedSigner extends OddSigner {
  override sign(message: Buffer): Buffer {
    const R: Hex = `0xee${"ff".repeat(30)}7f`;
    return concat(R, uint(32, Fn.create(scalarOf(R, this.id, message) * this.secret)));
  }
}

export class Sr25519Signer extends Sender {
  readonly id: Hex;
  protected override readonly scheme = "0x01";
  private readonly pair;

  constructor(seed: Hex) {
    super();
    this.pair = sr25519PairFromSeed(unhex(seed));
    this.id = hex(Buffer.from(this.pair.publicKey));
  }

  sign(message: Buffer): Buffer {
    return Buffer.from(sr25519Sign(message, this.pair));
  }
}
