// `bin/promises check RECORD` and `bin/promises doctor RECORD [WORDS]`.

import { loadRecord } from "../common/record.js";
import { check } from "./check.js";
import { doctor } from "./doctor.js";

const [task, file, words] = process.argv.slice(2);
const lines = await loadRecord(file);
if (task === "doctor") {
  process.exitCode = doctor(lines, words) ? 0 : 1;
} else {
  const verdicts = check(lines);
  verdicts.print();
  process.exitCode = verdicts.outcome;
}
