// The source declares an extension as an import, but a program must ask for it with a stub (spec H7).

import binaryen from "assemblyscript/binaryen";

const EXTENSIONS = ["ext_tessera_ecdsa_verify_version_1", "ext_tessera_set_code_version_1"];

/** This follows the optimizer, which would drop all code after a call to a stub. */
export function withStubs(code: Uint8Array): Uint8Array {
  return rewritten(code, addStubs);
}

export function addStubs(module: binaryen.Module): void {
  for (const { name, base, params, results } of functionsOf(module)) {
    if (!base || !EXTENSIONS.includes(base)) continue;
    module.removeFunction(name);
    module.addFunction(name, params, results, [], module.unreachable());
    module.addFunctionExport(name, base);
  }
}

export function functionsOf(module: binaryen.Module): binaryen.FunctionInfo[] {
  return Array.from({ length: module.getNumFunctions() }, (_, index) =>
    binaryen.getFunctionInfo(module.getFunctionByIndex(index)),
  );
}

/** The reverse, for an engine that can supply only imports. */
export function withImports(code: Uint8Array): Uint8Array {
  return rewritten(code, (module) => {
    for (const extension of EXTENSIONS.filter((each) => module.getExport(each))) {
      const name = binaryen.getExportInfo(module.getExport(extension)).value;
      const { params, results } = binaryen.getFunctionInfo(module.getFunction(name));
      module.removeFunction(name);
      module.addFunctionImport(name, "env", extension, params, results);
    }
  });
}

function rewritten(code: Uint8Array, edit: (module: binaryen.Module) => void): Uint8Array {
  const module = binaryen.readBinary(code);
  try {
    edit(module);
    return module.emitBinary();
  } finally {
    module.dispose();
  }
}
