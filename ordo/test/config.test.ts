import assert from "node:assert/strict";
import { chmodSync, mkdirSync, mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { readConfig } from "../src/node/config.js";

const folder = mkdtempSync(join(tmpdir(), "ordo-config-"));
after(() => rmSync(folder, { recursive: true }));
writeFileSync(join(folder, "seeds.txt"), "", { mode: 0o600 });

function read(more: string) {
  const file = join(folder, "node.toml");
  writeFileSync(file, `genesis = "genesis.bin"\ndata = "data"\n${more}`);
  return readConfig(file);
}

test("a setting that would defeat a protection is refused by name", () => {
  assert.throws(() => read("validator.auto_resum = false"), /validator.auto_resum is not/);
  assert.throws(() => read('validator.mirror = "data/mirror"'), /mirror must be outside/);
  assert.throws(() => read("network.max_peers = -1"), /max_peers must be/);
  assert.ok(read('validator = { mirror = "data-mirror", keys = "keys" }\npool.mib = 1'));
});

test("a link does not hide a mirror inside the data folder, even before either is made", () => {
  function reading(mirror: string, links: Record<string, string>, made = ".") {
    const home = mkdtempSync(join(folder, "links-"));
    mkdirSync(join(home, made), { recursive: true });
    for (const [name, target] of Object.entries(links)) symlinkSync(target, join(home, name));
    const file = join(home, "node.toml");
    writeFileSync(file, `genesis = "genesis.bin"\ndata = "data"\nvalidator.mirror = "${mirror}"`);
    writeFileSync(join(home, "seeds.txt"), "", { mode: 0o600 });
    return () => readConfig(file);
  }
  assert.throws(reading("volume/mirror", { data: "volume" }, "volume"), /must be outside/);
  assert.throws(reading("volume/mirror", { data: "volume" }), /must be outside/);
  assert.throws(reading("state/ordo/mirror", { state: "data/state" }), /must be outside/);
  assert.throws(reading("data/out", { "data/out": "../mirror" }, "data"), /must be outside/);
  assert.doesNotThrow(reading("mirror", { data: "volume/data", mirror: "volume/mirror" }));
});

test("a node with no keys starts wherever its home is", (context) => {
  const before = { ...process.env };
  context.after(() => Object.assign(process.env, before));
  for (const HOME of [join(folder, "data"), "/dev/null"]) {
    Object.assign(process.env, { HOME, XDG_STATE_HOME: "" });
    assert.doesNotThrow(() => read(""));
  }
});

test("a full node may name a mirror, and its keepers must be addresses", () => {
  mkdirSync(join(folder, "full"));
  const file = join(folder, "full/node.toml");
  writeFileSync(file, 'genesis = "genesis.bin"\ndata = "data"\nvalidator.mirror = "here"');
  assert.deepEqual(
    [readConfig(file).pairs, readConfig(file).mirror],
    [[], join(folder, "full/here")],
  );
  assert.throws(() => read('rpc.keepers = ["host"]'), /rpc.keepers must be host:port/);
});

test("a signer needs its identity, and takes the place of seeds", () => {
  const signer = 'validator.signer = "127.0.0.1:1"\n';
  const both = `${signer}validator.signer_identity = "0x${"ab".repeat(32)}"\n`;
  assert.deepEqual([read(both).pairs, read(both).signer?.port], [[], 1]);
  assert.throws(() => read(signer), /signer_identity must be/);
  assert.throws(() => read(both + 'validator.seed_file = "seeds.txt"'), /has no seed_file/);
});

test("XDG_STATE_HOME moves the default mirror, unless only the home folder has one", (context) => {
  const before = { ...process.env };
  context.after(() => Object.assign(process.env, { XDG_STATE_HOME: "" }, before));
  Object.assign(process.env, { HOME: join(folder, "home"), XDG_STATE_HOME: join(folder, "xdg") });
  const [moved, atHome] = ["xdg", "home/.local/state"].map((it) => join(folder, it, "ordo/mirror"));
  const chosen = [folder, atHome, moved].map((made) => {
    mkdirSync(made, { recursive: true });
    return read("").mirror;
  });
  assert.deepEqual(chosen, [moved, atHome, moved]);
});

test("a line that is not TOML is not quoted", () => {
  assert.throws(() => read("0x" + "5e".repeat(32)), /node.toml: line 3 is not TOML$/);
});

test("a seed file that others can read is refused", () => {
  writeFileSync(join(folder, "open.txt"), "");
  for (const mode of [0o640, 0o604]) {
    chmodSync(join(folder, "open.txt"), mode);
    assert.throws(() => read('validator.seed_file = "open.txt"'), /others can read .*open.txt/);
  }
});

test("settings and seeds may have a byte order mark, CRLF, comments and any name", () => {
  const [first, second] = ["ab", "CD"].map((byte) => `0x${byte.repeat(32)}`);
  const file = join(folder, "nœud.toml");
  const write = (path: string, ...lines: string[]) =>
    writeFileSync(path, `\ufeff${lines.join("\r\n")}`, { mode: 0o600 });
  write(join(folder, "clés.txt"), "# Ours", `${first} # the first`, "", second);
  write(file, 'genesis = "g"', 'data = "data"', 'validator.seed_file = "clés.txt"');
  assert.equal(readConfig(file).pairs.length, 2);
});

test("a path with .. names one place, by whichever link the settings are reached", () => {
  const home = mkdtempSync(join(folder, "dots-"));
  for (const made of ["real/settings", "etc"]) mkdirSync(join(home, made), { recursive: true });
  symlinkSync("../real/settings", join(home, "etc/ordo"));
  symlinkSync("real", join(home, "alias"));
  writeFileSync(
    join(home, "real/settings/node.toml"),
    'genesis = "genesis.bin"\ndata = "../store"',
  );
  const dataBy = (way: string) => readConfig(join(home, way, "node.toml")).data;
  assert.deepEqual(
    ["real/settings", "etc/ordo", "alias/settings"].map(dataBy),
    ["real/store", "real/store", "alias/store"].map((it) => join(home, it)),
  );
  mkdirSync(join(home, "etc/store"));
  assert.throws(() => dataBy("etc/ordo"), /could be .*real.store or .*etc.store/);
});
