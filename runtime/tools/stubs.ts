// The source declares an extension as an import, but a program must ask for it with a stub (spec H7).

import binaryen from "assemblyscript/binaryen";

const ECDSA = "ext_tessera_ecdsa_verify_version_1";

/** This follows the optimizer, which would drop all code after a call to a stub. */
export function withStubs(code: Uint8Array): Uint8Array {
  return rewritten(code, (module) => {
    const functions = Array.from({ length: module.getNumFunctions() }, (_, index) =>
      binaryen.getFunctionInfo(module.getFunctionByIndex(index)),
    );
    for (const { name, params, results } of functions.filter(({ base }) => base === ECDSA)) {
      module.removeFunction(name);
      module.addFunction(name, params, results, [], module.unreachable());
      module.addFunctionExport(name, ECDSA);
    }
  });
}

/** The reverse, for an engine that can supply only imports. */
export function withImports(code: Uint8Array): Uint8Array {
  return rewritten(code, (module) => {
    const stub = module.getExport(ECDSA);
    if (!stub) return;
    const name = binaryen.getExportInfo(stub).value;
    const { params, results } = binaryen.getFunctionInfo(module.getFunction(name));
    module.removeFunction(name);
    module.addFunctionImport(name, "env", ECDSA, params, results);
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
