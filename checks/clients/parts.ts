import { writeFileSync } from "node:fs";

/**
 * Lets bin/test run a file's parts side by side (runner/README.md). Given `--list FILE`, this writes
 * their names there and exits. Otherwise it gives the parts that the arguments name, or all of them.
 */
export function chosenParts<Part>(parts: Part[], namesOf: (part: Part) => string[]): Part[] {
  const words = process.argv.slice(2);
  if (words[0] === "--list") {
    const names = parts.map((part) => namesOf(part)[0]);
    writeFileSync(words[1], `${names.map((name) => `${name}\t${name}\n`).join("")}end\n`);
    process.exit();
  }
  const isNamed = (part: Part) => namesOf(part).some((name) => words.includes(name));
  return words.length === 0 ? parts : parts.filter(isNamed);
}
