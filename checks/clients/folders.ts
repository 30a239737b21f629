import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";

/** A folder that goes when this file's tests have all passed. If one fails, it stays, logs and all. */
export function temporaryFolder(prefix: string): string {
  const folder = mkdtempSync(`${tmpdir()}/${prefix}`);
  process.on("exit", (code) => {
    if (code === 0) rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
    else console.error(`The nodes' files and logs are kept in ${folder}.`);
  });
  return folder;
}
