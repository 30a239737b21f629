/** Where a thread starts. A bug that was planted in the node is planted here too. */

import { getEnvironmentData } from "node:worker_threads";

const plant = getEnvironmentData("plant");
if (plant) await (await import("../../test/plants/in-thread.js")).serveWith(plant);
else await import("./serve.js");
