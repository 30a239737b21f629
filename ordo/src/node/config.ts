/** The file that docs/configuration.md describes. Settings that Ordo does not use are ignored. */

import { lstatSync, readFileSync, readlinkSync, realpathSync, statSync } from "node:fs";
import { homedir } from "node:os";
import { basename, dirname, isAbsolute, join, resolve, sep } from "node:path";
import { parse, TomlError } from "smol-toml";
import { fromHex } from "../core/codec/scale.js";
import { parseCheckpoint } from "../core/consensus/expiry.js";
import { KeyPair } from "../core/crypto.js";
import { isPresent, readText, unlessForbidden } from "../disk.js";
import { parseAddress } from "../network/addresses.js";
import { readSubstitutes } from "../core/execution/substitutes.js";

export type Config = ReturnType<typeof readConfig>;

/** A misspelt one would silently turn off a protection. The last two are Kestrel's. */
const VALIDATOR_SETTINGS = [
  "seed_file",
  "mirror",
  "auto_resume",
  "signer",
  "signer_identity",
  "keys",
  "password_file",
];

const KEY = /^0x[0-9a-f]{64}$/;

function readToml(file: string): Record<string, any> {
  try {
    return parse(readText(file));
  } catch (error) {
    // The parser quotes the line, which is a secret if this is the seed file by mistake.
    throw error instanceof TomlError ? new Error(`${file}: line ${error.line} is not TOML`) : error;
  }
}

/** Where a path leads, even if its end has yet to be made. It is absolute. */
function followLinks(path: string): string {
  // This throws if the links form a loop.
  if (statSync(path, { throwIfNoEntry: false })) return realpathSync(path);
  const folder = followLinks(dirname(path));
  const end = join(folder, basename(path));
  const isLink = lstatSync(end, { throwIfNoEntry: false })?.isSymbolicLink();
  return isLink ? followLinks(resolve(folder, readlinkSync(end))) : end;
}

/** By its name, or by where it leads. A link that is inside goes with the folder too. */
function isInside(path: string, folder: string): boolean {
  return [String, followLinks].some((form) => (form(path) + sep).startsWith(form(folder) + sep));
}

/**
 * As the system reads it: `..` leaves the folder that a link leads to. Earlier releases removed it
 * as text. Lists and mirrors know a folder by its path, so that form stays if it leads to the same place.
 */
function resolveFrom(file: string, path: string): string {
  const asText = resolve(dirname(file), path);
  const whole = [process.cwd(), dirname(file), path].reduce((a, b) =>
    isAbsolute(b) ? b : a + sep + b,
  );
  const step = (at: string, part: string) =>
    part === ".." ? dirname(followLinks(at)) : join(at, part);
  const meant = whole.split(sep).reduce(step, sep);
  if (meant === asText || followLinks(meant) === followLinks(asText)) return asText;
  if (!isPresent(asText)) return meant;
  throw new Error(`${file}: ${path} could be ${meant} or ${asText}. Give the whole path`);
}

export function readConfig(file: string) {
  const toml = readToml(file);
  const unknown = Object.keys(toml.validator ?? {}).find((it) => !VALIDATOR_SETTINGS.includes(it));
  if (unknown) throw new Error(`${file}: validator.${unknown} is not a setting`);

  /** The default also gives the type. */
  function setting<T>(name: string, fallback: T): T {
    const value = name.split(".").reduce((table, key) => table?.[key], toml) ?? fallback;
    const sameType = Object.getPrototypeOf(value) === Object.getPrototypeOf(fallback);
    if (!sameType) throw new Error(`${file}: ${name} must be like ${JSON.stringify(fallback)}`);
    return value as T;
  }
  function count(name: string, fallback: number): number {
    const value = setting(name, fallback);
    if (Number.isInteger(value) && value >= 0) return value;
    throw new Error(`${file}: ${name} must be a whole number, 0 or more`);
  }
  function path(name: string, fallback = ""): string {
    const value = setting(name, fallback);
    if (!value) throw new Error(`${file}: ${name} is required`);
    return resolveFrom(file, value.replace(/^~(?=\/|$)/, homedir()));
  }
  function address(name: string, fallback: string) {
    const parsed = parseAddress(setting(name, fallback));
    if (!parsed) throw new Error(`${file}: ${name} must be host:port`);
    return parsed;
  }
  function addresses(name: string): string[] {
    const all = setting<string[]>(name, []);
    if (all.every((it) => typeof it === "string" && parseAddress(it)?.port))
      return [...new Set(all)];
    throw new Error(`${file}: each of ${name} must be host:port`);
  }

  function pins(): { identity: string; address?: string }[] {
    return setting<string[]>("network.pinned", []).map((pin) => {
      const [identity, address] = String(pin).split(/@(.*)/s);
      const isSound =
        KEY.test(identity.toLowerCase()) && (address === undefined || parseAddress(address)?.port);
      if (isSound) return { identity: identity.toLowerCase(), address };
      throw new Error(`${file}: each of network.pinned must be 0xIDENTITY or 0xIDENTITY@host:port`);
    });
  }

  function signer() {
    const identity = setting("validator.signer_identity", "").toLowerCase();
    if (!KEY.test(identity))
      throw new Error(`${file}: validator.signer_identity must be 0x and 64 hex digits`);
    if (toml.validator.seed_file) throw new Error(`${file}: a node with a signer has no seed_file`);
    return { ...address("validator.signer", ""), identity };
  }

  const seedFile = () => path("validator.seed_file", "seeds.txt");
  const hasSigner = !!(toml.validator?.signer ?? toml.validator?.signer_identity);
  // A full node may say where its list of keepers goes (R5.4).
  const namesOnlyMirror = Object.keys(toml.validator ?? {}).join() === "mirror";
  const isFull = !toml.validator || (namesOnlyMirror && !isPresent(seedFile()));
  const hasKeys = !isFull && !hasSigner;
  const data = path("data");
  const mirror = path("validator.mirror", toml.validator?.mirror ? "" : defaultMirror());
  if (hasKeys && isInside(mirror, data)) {
    throw new Error(`${file}: validator.mirror must be outside data, or it is restored with it`);
  }
  const [pinned, bootNodes] = [pins(), setting<string[]>("network.boot_nodes", [])];
  // Hides a validator behind its sentries (N5.1), and gains no speed. Off, since the node then has no
  // other way to the network: set it once two sentries pin it. See journal/decisions/ordo/ordo-pins.md.
  const pinnedOnly = setting("network.pinned_only", false);
  if (pinnedOnly && (pinned.length === 0 || bootNodes.length > 0)) {
    throw new Error(`${file}: network.pinned_only needs network.pinned, and no network.boot_nodes`);
  }
  return {
    name: setting("name", "node"),
    genesis: path("genesis"),
    data,
    // Lets a node go on that was away for longer than the lock (F12). It gains no speed. Off, since
    // the node then trusts its operator's word: set it only when the node says that it has expired.
    // See journal/bugs/fixed/long-range-on-restart.md.
    checkpoint: toml.checkpoint ? parseCheckpoint(setting("checkpoint", "")) : undefined,
    // Restarts a chain that a bad program has halted (X2.2), and gains no speed. Off, since the node
    // then leaves all who lack the same list: set it only as a quorum's operators have agreed.
    // See journal/decisions/users/substitutes.md.
    substitutes: readSubstitutes(setting("substitutes", []), (code) =>
      readFileSync(resolveFrom(file, code)),
    ),
    // Keeps every state, and gains no speed. Off, since states take many times the disk that blocks
    // do: set it for an indexer or an exchange. See journal/bugs/fixed/ordo-disk-grows-for-ever.md.
    isArchive: setting("storage.archive", false),
    listen: address("network.listen", "0.0.0.0:30333"),
    advertise: pinnedOnly ? "" : setting("network.advertise", ""),
    bootNodes,
    pinned,
    pinnedOnly,
    maxPeers: count("network.max_peers", 25),
    validatorPeers: count("network.validator_peers", 10),
    discovery: setting("network.discovery", true) && !pinnedOnly,
    trees: setting("network.trees", true),
    rpc: address("rpc.listen", "127.0.0.1:9944"),
    keepers: addresses("rpc.keepers"),
    refusesWhenBusy: setting("rpc.refuse_when_busy", true),
    operatorRpc: address("rpc.operator_listen", "127.0.0.1:0"),
    // These two let web pages call the node, and clients call it by a name. They gain no speed. Off,
    // since any page that the operator opens could then make it work (R4): list only the pages and
    // names that must reach it. See the row for R4 in journal/decisions/aim/spec-amendments.md.
    rpcOrigins: setting<string[]>("rpc.origins", []),
    rpcHosts: setting<string[]>("rpc.hosts", []),
    signer: hasSigner ? signer() : undefined,
    pairs: hasKeys ? readSeeds(seedFile()) : [],
    mirror,
    autoResume: setting("validator.auto_resume", true),
    // These three let a test stage a wrong clock or a bug, as `--plant` does too. They gain nothing
    // else, and are off since they make the node faulty: never set them on a real network. See
    // journal/decisions/ordo/ordo-mutants.md for planted bugs; the clock's offsets have no entry.
    clockOffsetMillis: setting("test.clock_offset_millis", 0),
    clockOffsetFile: setting("test.clock_offset_file", "") && path("test.clock_offset_file"),
    plant: setting("test.plant", ""),
  };
}

/** A mirror that is already in the home folder stays in use, or its logs would lose their trust. */
function defaultMirror(): string {
  const { XDG_STATE_HOME: state = "" } = process.env;
  const states = [...(state.startsWith(sep) ? [state] : []), resolve(homedir(), ".local/state")];
  const mirrors = states.map((it) => resolve(it, "ordo/mirror"));
  return mirrors.find((it) => unlessForbidden(() => isPresent(it))) ?? mirrors[0];
}

function readSeeds(file: string): KeyPair[] {
  if (statSync(file).mode & 0o044) throw new Error(`others can read ${file}: chmod 600 it`);
  const lines = readText(file)
    .toLowerCase()
    .split(/[\r\n]/);
  const seeds = new Set(lines.map((line) => line.replace(/#.*/, "").trim()).filter(Boolean));
  return [...seeds].map((seed) => {
    if (!KEY.test(seed)) throw new Error(`${file}: a seed is 0x and 64 hex digits`);
    return new KeyPair(fromHex(seed));
  });
}
