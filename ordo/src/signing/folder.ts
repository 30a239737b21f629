/** The logs on disk: their lock (S1), their mirror (S10), and moving them (S11). */

import { ClassicLevel } from "classic-level";
import { join } from "node:path";
import { openEmpty } from "../chain/recovery.js";
import type { Challenge, Hash, Key } from "../core/codec/block.js";
import { ensurePlainFile, ifIntact, isPresent, makeFolder, readIfPresent } from "../disk.js";
import { exportFile, readText, replaceFile, withChecksum } from "../disk.js";
import { migrateMirror } from "../migrate.js";
import { report } from "../report.js";
import { Bundle, bundled } from "./bundle.js";
import { compareClaims } from "../core/signing/claim.js";
import { SigningLog, type LogJson } from "../core/signing/log.js";
import { movesIn, type Moves } from "./moves.js";
import { Mirrors, type FolderOptions, type Mirror } from "./mirrors.js";

const FORMAT = "tessera-history-1";
const LOGS = "logs";

export interface History {
  format: string;
  genesis: Hash;
  logs: (LogJson & Partial<Moves>)[];
}

export function history(genesis: Hash, logs: Iterable<SigningLog>): History {
  return { format: FORMAT, genesis, logs: [...logs].map((log) => log.toJSON()) };
}

function parseHistory(text: string, genesis: Hash, path: string): [SigningLog, Partial<Moves>][] {
  try {
    const parsed = JSON.parse(text) as History;
    if (parsed.format !== FORMAT) throw new Error(`its format is not ${FORMAT}`);
    if (parsed.genesis.toLowerCase() !== genesis) throw new Error("it is for another genesis");
    return parsed.logs.map((json) => [SigningLog.fromJSON(json), movesIn(json)]);
  } catch (error) {
    throw new Error(`cannot use the signing history in ${path}: ${(error as Error).message}`);
  }
}

/** What a mirror says against trusting its log, if anything (S10). */
function doubtOf(log: SigningLog, mirror: Mirror | undefined): string | undefined {
  if (!mirror) return "is missing or damaged";
  if (!mirror.log.trusted) return "is untrusted, or lacks a part";
  if (log.conflictWith(mirror.log)) return "has another vote in the place of one of its own";
  // A later admission has a lesser term, if the log's was given up (S13.4).
  const hasOtherTerm = compareClaims(mirror.log.term, log.term) !== 0;
  if (log.exceedsTerm(mirror.log.term) || (hasOtherTerm && mirror.log.isFurtherThan(log)))
    return "shows an admission that the log does not";
  const isOld = log.lacksSignedOf(mirror.log);
  const hasOthersClaim = mirror.log.claims.some((it) => log.exceedsTerm(it) && !log.knows(it));
  if (isOld && hasOthersClaim) return "has a claim and signatures that the log lacks";
  // Damage looks like a torn write, so the change may have been sent.
  const showsTornChange = !isOld && mirror.log.lacksAnyOf(log);
  if (mirror.isTorn && !showsTornChange) return "is damaged, and may have lost its last change";
}

/** S10: another data folder may be at work with this mirror. */
function standsBack(log: SigningLog, mirror: Mirror | undefined): boolean {
  return !log.trusted && !!mirror?.log.trusted && !mirror.log.retired;
}

const isAtWork = ({ trusted, retired }: LogJson | SigningLog) => trusted && !retired;

export class SigningFolder {
  /** Also those of keys that the node no longer has, which are kept as they are. */
  private readonly logs = new Map<Key, SigningLog>();
  private readonly moves = new Map<Key, Partial<Moves>>();
  /** The keys of an export that has begun, until all are retired. */
  private retiring: Key[] = [];
  private readonly mirrors: Mirrors;
  /** Only this says what is trusted or retired. What was signed since it was written is in the bundle. */
  private readonly file: string;
  private readonly bundle: Bundle;
  private hasBundles = false;
  /** As of the last save: the keys that were trusted and not retired, and all terms and claims. */
  private keysAtWork = new Set<Key>();
  private claims = "";
  private terms: Challenge[] = [];

  private constructor(
    private readonly options: FolderOptions,
    private readonly lock: ClassicLevel,
  ) {
    this.file = join(options.folder, LOGS);
    this.bundle = new Bundle(join(options.folder, `${options.genesis.slice(2, 18)}-running`));
    this.mirrors = new Mirrors(options);
  }

  static hasLogs(folder: string): boolean {
    return isPresent(join(folder, LOGS));
  }

  /** Locks the folder, loads or creates each key's log, and applies S10. */
  static async open(options: FolderOptions): Promise<SigningFolder> {
    await makeFolder(options.folder);
    await makeFolder(options.mirror);
    // Node has no file locks. LevelDB's dies with the process, which a file with a pid would not.
    const lock = new ClassicLevel(join(options.folder, "lock"));
    await openEmpty(lock).catch((error: Error) => {
      const advice = `${error.cause}`.includes("Corruption")
        ? `${lock.location} is damaged. It holds no data: with no node running, delete that folder`
        : "is a node running?";
      throw new Error(`cannot lock ${options.folder}; ${advice} (${error.cause})`);
    });
    const folder = new SigningFolder(options, lock);
    await folder.load();
    return folder;
  }

  private async load(): Promise<void> {
    const { keys, autoResume } = this.options;
    for (const [log, moves] of await this.readLogs()) {
      this.logs.set(log.key, log);
      this.moves.set(log.key, moves);
    }
    const missing = keys.filter((key) => !this.logs.has(key));
    // A log whose bundle is lost or damaged is merely old, and its mirror has the rest (S10).
    for (const logs of this.bundle.read()) for (const [key, log] of logs) this.log(key).absorb(log);
    const due = [];
    for (const key of keys) {
      const log = this.log(key);
      await migrateMirror(this.mirrors, log);
      if (log.retired) continue;
      const mirror = this.mirrors.read(key);
      const doubt = doubtOf(log, mirror);
      if (doubt && log.trusted) {
        report(`the log of ${key} is now untrusted: ${this.mirrors.file(key)} ${doubt}`);
      }
      if (doubt || !autoResume) log.trusted = false;
      if (mirror && log.trusted) log.absorbSigned(mirror.log);
      else if (mirror) log.absorb(mirror.log);
      if (mirror?.log.retired && !missing.includes(key)) log.retired = true;
      if (!log.retired && !standsBack(log, mirror)) due.push(log.toJSON());
    }
    await this.saveLogs();
    await Promise.all([this.bundle.remove(), this.mirrors.write(due, { isOpening: true })]);
    if (this.retiring.length > 0) await this.retire();
  }

  private async readLogs(): Promise<[SigningLog, Partial<Moves>][]> {
    const stored = await readIfPresent(this.file);
    if (!stored) return [];
    const text = ifIntact(FORMAT, stored)?.toString();
    if (!text)
      throw new Error(`${this.file} is corrupt. Delete it, and the keys will rejoin as untrusted`);
    const logs = parseHistory(text, this.options.genesis, this.file);
    this.retiring = (JSON.parse(text) as { retiring?: Key[] }).retiring ?? [];
    return logs;
  }

  log(key: Key): SigningLog {
    if (!this.logs.has(key)) this.logs.set(key, new SigningLog(key));
    return this.logs.get(key)!;
  }

  private movesOf(key: Key): Moves {
    const { retired_for = "", moves = 0 } = this.moves.get(key) ?? {};
    return { retired_for, moves };
  }

  private withMoves(logs: Iterable<SigningLog>): History {
    const plain = history(this.options.genesis, logs);
    return { ...plain, logs: plain.logs.map((log) => ({ ...log, ...this.movesOf(log.key) })) };
  }

  get own(): SigningLog[] {
    return this.options.keys.map((key) => this.log(key));
  }

  /** S1 */
  async save(): Promise<void> {
    const isTrustSaved = this.own.every((log) => isAtWork(log) === this.keysAtWork.has(log.key));
    // Of the file's term and the bundle's, an opening takes the greatest (S13.4).
    const hasTermFallen = this.own.some(
      ({ term }, index) => term !== this.terms[index] && compareClaims(term, this.terms[index]) < 0,
    );
    if (this.hasBundles && isTrustSaved && !hasTermFallen && (await this.updateBundles())) return;
    this.hasBundles = true;
    const [contents, wereAtWork] = [bundled(this.own), this.keysAtWork];
    const copies = await this.saveLogs();
    const due = copies.filter((log) => isAtWork(log) || wereAtWork.has(log.key));
    await Promise.all([this.bundle.create(contents), this.mirrors.save(due, contents)]);
  }

  /** Returns false if a mirror needs more than that. */
  private async updateBundles(): Promise<boolean> {
    const contents = bundled(this.own);
    const logged = this.bundle.update(contents);
    if (this.noteClaims()) await logged;
    return (await Promise.all([this.mirrors.update(contents), logged]))[0];
  }

  /** Returns whether they have changed. */
  private noteClaims(): boolean {
    const earlier = this.claims;
    this.claims = this.own.map(({ term, claims }) => [term, claims]).join();
    this.terms = this.own.map(({ term }) => term);
    return this.claims !== earlier;
  }

  /** All keys share one file, so twenty keys cost one write. Gives the node's own, as saved. */
  private async saveLogs(): Promise<LogJson[]> {
    const text = JSON.stringify({ ...this.withMoves(this.logs.values()), retiring: this.retiring });
    // A log may change during the wait, and no mirror may be ahead of what was saved.
    const copies = this.own.map((log) => log.toJSON());
    this.keysAtWork = new Set(copies.filter(isAtWork).map(({ key }) => key));
    this.noteClaims();
    await replaceFile(this.file, withChecksum(FORMAT, Buffer.from(text)));
    return copies;
  }

  /** Of the named keys, or else of all. */
  async exportTo(path: string, stated?: string, keys?: Key[]): Promise<void> {
    ensurePlainFile(path);
    const unknown = keys?.find((key) => !this.options.keys.includes(key));
    if (unknown !== undefined) throw new Error(`${unknown} is not one of this node's keys`);
    const purpose = stated ?? (keys ? "history export --key" : "");
    const logs = this.own.filter(({ key }) => keys?.includes(key) ?? true);
    const isRepeat = logs.every(({ retired }) => retired);
    for (const { key, retired } of isRepeat ? [] : logs) {
      const { retired_for, moves } = this.movesOf(key);
      if (!retired) this.moves.set(key, { retired_for: purpose, moves: moves + 1 });
      else if (retired_for === purpose) this.moves.set(key, { retired_for: null, moves });
    }
    // A mirror's word alone retires its log, so the purpose, and which keys go together, come first.
    this.retiring = logs.map(({ key }) => key);
    await this.saveLogs();
    await this.retire();
    const exported = this.withMoves(logs);
    for (const log of exported.logs.filter(({ retired_for }) => retired_for !== purpose)) {
      log.trusted = false;
      report(`${log.key} was retired by another export, so ${path} gives it as not trusted`);
    }
    await exportFile(path, JSON.stringify(exported, null, 2));
  }

  /** The mirrors are written one by one, so the next opening finishes what a crash has cut short. */
  private async retire(): Promise<void> {
    const logs = this.retiring.map((key) => this.log(key));
    const due = logs.filter((log) => !log.retired && !this.standsBack(log));
    for (const log of logs) log.retired = true;
    await this.mirrors.write(due.map((log) => log.toJSON()));
    this.retiring = [];
    await this.saveLogs();
  }

  async importFrom(path: string): Promise<void> {
    const due = [];
    const moved = new Map<Key, Moves>();
    for (const [theirs, stated] of parseHistory(readText(path), this.options.genesis, path)) {
      const log = this.log(theirs.key);
      const conflict = log.conflictWith(theirs);
      if (conflict) {
        const where = `set ${conflict.setId}, round ${conflict.round}`;
        throw new Error(`${path} conflicts with the log of ${log.key} in ${where}`);
      }
      const ownMoves = this.movesOf(log.key).moves;
      // A key must be able to come back from an earlier release, which does not count.
      const lead =
        log.retired && !log.lacksAnyOf(theirs) ? (stated.moves ?? Infinity) - ownMoves : Infinity;
      if (lead < 0) {
        report(
          `${log.key} stays retired, since it was exported from here after ${path} was written`,
        );
        continue;
      }
      if (lead === 0) report(`${log.key} is not trusted, since ${path} is this node's own export`);
      moved.set(log.key, { retired_for: null, moves: Math.max(stated.moves ?? 0, ownMoves) });
      const isRepeated =
        theirs.retired &&
        (theirs.trusted || theirs.exceedsTerm(log.term)) &&
        !log.lacksAnyOf(theirs);
      if (isRepeated && isAtWork(log)) continue;
      const stoodBack = this.standsBack(log);
      log.trusted = lead > 0 && theirs.trusted && theirs.retired && theirs.accountsFor(log);
      log.retired = false;
      log.absorb(theirs);
      if (!stoodBack || !this.standsBack(log)) due.push(log.toJSON());
    }
    await this.saveLogs();
    await this.mirrors.write(due);
    // Only now, or a repeat of an import that was cut short would look like the node's own export.
    for (const [key, moves] of moved) this.moves.set(key, moves);
    await this.saveLogs();
  }

  private standsBack(log: SigningLog): boolean {
    return standsBack(log, this.mirrors.read(log.key));
  }

  async setTrust(trusted: boolean, logs = this.own): Promise<void> {
    for (const log of logs) log.trusted = trusted;
    await this.save();
  }

  async close(): Promise<void> {
    if (this.hasBundles) {
      const copies = await this.saveLogs();
      await Promise.all([this.bundle.remove(), this.mirrors.unbundle(copies)]);
    }
    await this.lock.close();
  }
}
