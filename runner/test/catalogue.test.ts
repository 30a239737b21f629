import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { choose, findTargets } from "../src/catalogue.js";
import { folderWith } from "./fixtures.js";

const TESTS = "kestrel/trie/src/test/java/trie";

function chosen(t: TestContext, ...names: string[]): string[] {
  const root = folderWith(t, {
    "pom.xml": "<module>kestrel/trie</module>",
    [`${TESTS}/ProofTest.java`]: "class ProofTest extends BaseTest {}",
    [`${TESTS}/BaseTest.java`]: "abstract class BaseTest {\n @Test void a() {} }",
    [`${TESTS}/build/OddlyNamed.java`]: "class OddlyNamed {\n @Property void a() {} }",
    [`${TESTS}/TestChain.java`]: "class TestChain {}",
    "checks/package.json": "{}",
    "checks/a/b/trie.test.ts": "",
    "checks/node_modules/other.test.ts": "",
  });
  return choose(findTargets(root), names).map(({ path, parts }) => [path, ...parts].join("#"));
}

test("every test is found with no list, and no fixture is", (t) => {
  assert.deepEqual(chosen(t).sort(), [
    "checks",
    "checks/a/b/trie.test.ts",
    "checks/bugs/suite.ts",
    "kestrel/trie",
    `${TESTS}/ProofTest.java`,
    `${TESTS}/build/OddlyNamed.java`,
    "shell",
  ]);
});

test("a name is a suite, or whole steps of a path", (t) => {
  assert.deepEqual(chosen(t, "checks"), ["checks", "checks/a/b/trie.test.ts"]);
  assert.deepEqual(chosen(t, "./kestrel/trie/"), chosen(t, "java"));
  assert.deepEqual(chosen(t, "trie.test", "checks/a/b/trie.test.ts"), ["checks/a/b/trie.test.ts"]);
  assert.deepEqual(chosen(t, "ProofTest#a", "ProofTest#b"), [`${TESTS}/ProofTest.java#a#b`]);
  assert.deepEqual(chosen(t, "ProofTest#a", "ProofTest"), [`${TESTS}/ProofTest.java`]);
});

test("a name that matches nothing is refused, even beside one that does", (t) => {
  assert.throws(() => chosen(t, "java", "Proof"), /no suite or test named Proof/);
  assert.throws(() => chosen(t, ""), /no suite or test named/);
  assert.throws(() => chosen(t, "java#a"), /only a class or a file/);
});
