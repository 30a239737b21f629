// What bin/tools.sh does on a machine that lacks a tool. The package managers here are stand-ins,
// and the JDK's publisher is a folder.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { createHash } from "node:crypto";
import { cpSync, existsSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { test } from "node:test";
import { temporaryFolder } from "./folders.js";
import { ROOT } from "./repository.js";

const BASICS = "bash cat chmod curl dirname env gzip mkdir mv readlink rm sha256sum tar true";
const ARCHIVE = "OpenJDK25U-jdk_x64_linux_hotspot_25.0.3_9.tar.gz";

/** A checkout's scripts, on a machine with Debian 12's packages and no JDK. */
class Machine {
  readonly folder = temporaryFolder("tessera-tools-");

  constructor(user: "root" | "another") {
    cpSync(`${ROOT}bin`, `${this.folder}/bin`, { recursive: true });
    this.program("path/id", `echo ${user === "root" ? 0 : 1000}`);
    this.program("path/uname", "echo Linux x86_64");
    this.program("path/apt-cache", `[[ $2 == *jdk* ]] || echo "  Candidate: 1.0"`);
    this.program(
      "path/apt-get",
      `[[ $1 == update ]] || for name in "\${@:4}"; do echo >path/$name; chmod +x path/$name; done`,
    );
    const basics = execFileSync("bash", ["-c", `type -P ${BASICS}`], { encoding: "utf8" });
    for (const path of basics.trim().split("\n")) {
      symlinkSync(path, `${this.folder}/path/${path.split("/").at(-1)}`);
    }
  }

  program(path: string, text: string): void {
    mkdirSync(dirname(`${this.folder}/${path}`), { recursive: true });
    writeFileSync(`${this.folder}/${path}`, `#!/usr/bin/env bash\n${text}\n`, { mode: 0o700 });
  }

  publishJdk(checksum?: string): void {
    this.program("publisher/jdk-25/bin/javac", "");
    writeFileSync(`${this.folder}/publisher/jdk-25/release`, 'JAVA_VERSION="25.0.3"\n');
    const archive = `${this.folder}/publisher/${ARCHIVE}`;
    execFileSync("tar", ["-czf", archive, "-C", dirname(archive), "jdk-25"]);
    checksum ??= createHash("sha256").update(readFileSync(archive)).digest("hex");
    writeFileSync(`${archive}.sha256.txt`, `${checksum}  ${ARCHIVE}\n`);
  }

  /** Runs this as a script in bin/ would. */
  run(commands: string) {
    return spawnSync("bash", ["-c", `source bin/lib.sh; SYSTEM_JDKS=none; ${commands}`], {
      cwd: this.folder,
      encoding: "utf8",
      stdio: ["ignore", "pipe", "pipe"],
      env: { PATH: `${this.folder}/path`, TESSERA_JDK_MIRROR: `file://${this.folder}/publisher` },
    });
  }
}

test("a missing package is installed after a notice, and nothing is said the next time", () => {
  const machine = new Machine("root");
  const { status, stdout, stderr } = machine.run("need strace patch");
  assert.deepEqual([status, stdout], [0, ""], stderr);
  assert.match(stderr, /^Installing what is missing: strace, patch\./);
  assert.equal(machine.run("need strace patch").stderr, "");
});

test("a user who is not root installs with sudo, or else is given the command", () => {
  const machine = new Machine("another");
  const { status, stderr } = machine.run("need mvn strace");
  assert.equal(status, 1);
  assert.match(stderr, /apt-get install --no-install-recommends maven strace\n$/);
  machine.program("path/sudo", 'exec "$@"');
  assert.equal(machine.run("need strace").status, 0);
});

test("a JDK that the system has no package for is downloaded into the checkout", () => {
  const machine = new Machine("root");
  machine.publishJdk();
  const { stdout, stderr } = machine.run('need jdk; echo "$JAVA_HOME"');
  assert.match(stdout, /\/\.tools\/jdk\n$/, stderr);
  assert.equal(machine.run("need jdk").stderr, "");
});

test("a JDK with the wrong checksum, or none, is not unpacked", () => {
  const machine = new Machine("root");
  assert.match(machine.run("need jdk").stderr, /could not download/);
  for (const checksum of ["0".repeat(64), ""]) {
    machine.publishJdk(checksum);
    const { status, stderr } = machine.run("need jdk");
    assert.equal(status, 1);
    assert.match(stderr, /does not match its publisher's checksum/);
    assert.ok(!existsSync(`${machine.folder}/.tools/jdk`));
  }
});

test("an old Node.js is passed over for one in the checkout", () => {
  const machine = new Machine("another");
  machine.program("path/node", "echo v18.20.4");
  machine.program("fetched/.bin/node", "echo v20.20.2");
  machine.program("path/npm", 'mv fetched "$3/node_modules"');
  assert.equal(machine.run("need node; node --version").stdout, "v20.20.2\n");
});

test("Maven is the real one, even with the checkout's bin/ first on the PATH", () => {
  const machine = new Machine("another");
  machine.program("path/mvn", "echo the real one");
  assert.equal(machine.run('PATH=$PWD/bin:$PATH; need mvn; "$MAVEN"').stdout, "the real one\n");
});

test("the packaged launcher refuses a folder that holds two releases", () => {
  const home = temporaryFolder("tessera-release-");
  cpSync(`${ROOT}packaging/kestrel`, `${home}/bin/kestrel`);
  mkdirSync(`${home}/lib`);
  for (const version of ["0.1.0", "0.2.0"])
    writeFileSync(`${home}/lib/kestrel-cli-${version}.jar`, "");
  const { stderr } = spawnSync("sh", [`${home}/bin/kestrel`, "run"], { encoding: "utf8" });
  assert.match(stderr, /more than one release/);
});
