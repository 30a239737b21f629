// The chain, and the people who use it.

import { readFileSync } from "node:fs";
import { accountKey, Signer } from "../../attacks/protocol/transactions.js";
import { CURRENT_VERSION, launcher, program, ROOT } from "../../clients/repository.js";
import { blake256 } from "../../history/crypto.js";
import { Key } from "../../history/ledger/state.js";
import { Cursor, hex, type Hex, unhex } from "../../history/scale.js";
import { command, LOCK_SLOTS, clockOptions } from "../common/layout.js";
import { hashOf } from "../common/program.js";
import { multisigAccount, sponsoredNonceKey } from "../common/wrappers.js";
import { folder, options } from "./run.js";

export const EPOCH_BLOCKS = 24;
const LEAD_MILLIS = 35_000;
const NODES = 11;
const VALIDATORS = 7;
const NEWCOMERS = 300;

export interface Attempt {
  hash: Hex;
  call: Buffer;
  lastBlock?: number;
  sentAt: number;
  state: "sent" | "accepted" | "refused" | "lost";
}

export class User extends Signer {
  /** The next that it has not signed with. */
  nonce = 0;
  /** The next that no finalized block has used. */
  finalNonce = 0;
  /** When that last rose. */
  movedAt = 0;
  /** By nonce, for those that are not final. */
  readonly attempts = new Map<number, Attempt[]>();
}

export const genesisMillis = Date.now() + LEAD_MILLIS;
await command(
  launcher("lab"),
  "genesis",
  `--seed=${options.seed}`,
  // Its upgrades then change the fees.
  `--program=${ROOT}runtime/build/tessera-v1.wasm`,
  `--validators=${options.keys}`,
  `--seats=${Number(options.keys) + 1}`,
  `--epoch-blocks=${EPOCH_BLOCKS}`,
  `--lock-slots=${LOCK_SLOTS}`,
  "--accounts=48",
  ...clockOptions(options),
  `--genesis-millis=${genesisMillis}`,
  `--report=${folder}/genesis.json`,
  `${folder}/genesis.bin`,
);
export const genesis = JSON.parse(readFileSync(`${folder}/genesis.json`, "utf8"));

function madeUp(name: string): Hex {
  return hex(blake256(Buffer.from(`${options.seed} ${name}`)));
}

function usersOf(list: { seed: Hex }[]): User[] {
  return list.map(({ seed }) => new User(seed));
}

/** Takes the seat of the key that `leaver` owns. */
export const candidate = new Signer(madeUp("candidate"));
export const leaver = new User(genesis.validators[5].account_seed);
const founders = usersOf(genesis.validators);
/** For each validator, and then the candidate. The first set is dealt evenly. */
export const validatorKeys: Signer[][] = [
  ...Array.from({ length: VALIDATORS }, (_, at) =>
    founders.filter((_, index) => index % VALIDATORS === at),
  ),
  [candidate],
];
export const council = usersOf(genesis.council);

/** These send through any node. */
export const users = usersOf(genesis.accounts);
/** `hasty` signs for eight blocks only, and `fickle` sends rivals to two nodes. */
export const [staker, hasty, fickle] = users.splice(0, 3);
/** Each of these uses one node alone. */
export const wallets = users.splice(0, NODES);
export const senders = [...users, ...wallets, hasty, fickle];
export const everyone = [...senders, staker, leaver, ...council];
/** The owners of a multisig account, and one whose calls others sponsor. All four send payments too. */
export const [sponsoredUser, ...signatories] = users.slice(1, 5);
export const treasury = multisigAccount(signatories.map(({ id }) => id));
export const newcomers = Array.from({ length: NEWCOMERS }, (_, at) => madeUp(`account ${at}`));
export const unknownBlocks = [madeUp("no block")];

const VERSIONS = [1, CURRENT_VERSION, CURRENT_VERSION + 1];
/** In the order of their upgrades. */
export const programs = VERSIONS.map((version) => unhex(program(version)));

/** What the checker's model starts from. */
export function describeGenesis() {
  const modelled = [...senders.map(({ id }) => id), ...newcomers, treasury].map(accountKey);
  modelled.push(sponsoredNonceKey(sponsoredUser.id));
  const cursor = new Cursor(readFileSync(`${folder}/genesis.bin`));
  const [_magic, _header] = [cursor.take(4), cursor.bytes()];
  const pairs = [];
  while (!cursor.isAtEnd()) pairs.push([hex(cursor.bytes()), hex(cursor.bytes())]);
  return {
    header: genesis.header,
    modelled,
    values: pairs.filter(([key]) => key === Key.Pace || modelled.includes(key)),
    unknown: unknownBlocks,
    keys: validatorKeys.flat().map(({ id }) => id),
    programs: Object.fromEntries(VERSIONS.map((version) => [hashOf(program(version)), version])),
  };
}
