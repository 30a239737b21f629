// What src/core/native.ts loads.
#include <node_api.h>

#include "batch.h"

namespace {
// judge(questions, verdicts), which are Uint8Arrays.
napi_value callJudge(napi_env env, napi_callback_info info) {
  napi_value arguments[2];
  size_t given = 2, bytes, count;
  void *judge, *questions, *verdicts;
  bool isSound = napi_get_cb_info(env, info, &given, arguments, nullptr, &judge) == napi_ok &&
                 napi_get_buffer_info(env, arguments[0], &questions, &bytes) == napi_ok &&
                 napi_get_buffer_info(env, arguments[1], &verdicts, &count) == napi_ok &&
                 bytes >= count * sizeof(Question);
  if (isSound) ((Judge*)judge)((const Question*)questions, count, (uint8_t*)verdicts);
  else napi_throw_type_error(env, nullptr, "judge takes a question for each verdict");
  return nullptr;
}

void addJudge(napi_env env, napi_value judges, const char* name, Judge* judge) {
  napi_value function;
  napi_create_function(env, name, NAPI_AUTO_LENGTH, callJudge, (void*)judge, &function);
  napi_set_named_property(env, judges, name, function);
}
}  // namespace

NAPI_MODULE_INIT() {
  // Those that this processor can run, the quickest first.
  napi_value judges;
  napi_create_object(env, &judges);
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512ifma")) {
    addJudge(env, judges, "ifma", judgeWithIfma);
  }
  if (__builtin_cpu_supports("avx2")) addJudge(env, judges, "avx2", judgeWithAvx2);
#endif
  addJudge(env, judges, "portable", judgePortably);
  napi_set_named_property(env, exports, "judges", judges);
  return exports;
}
