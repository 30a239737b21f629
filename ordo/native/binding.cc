// What src/core/native.ts loads.
#include <node_api.h>

#include "batch.h"
#include "helper.h"

namespace {
typedef std::shared_ptr<Job> Held;

napi_value finishJob(napi_env env, napi_callback_info info) {
  void* held;
  napi_get_cb_info(env, info, nullptr, nullptr, nullptr, &held);
  Job& job = **(Held*)held;
  Helper::instance().finish(job);
  napi_value verdicts = nullptr;
  napi_create_buffer_copy(env, job.verdicts.size(), job.verdicts.data(), nullptr, &verdicts);
  return verdicts;
}

// Gives the function that finishes it.
napi_value startJob(napi_env env, Judge* judge, const Question* questions, size_t count) {
  Held* held = new Held(new Job{judge, {questions, questions + count}, std::vector<uint8_t>(count)});
  Helper::instance().offer(*held);
  napi_value finish = nullptr;
  napi_create_function(env, "finish", NAPI_AUTO_LENGTH, finishJob, held, &finish);
  auto release = [](auto, void* held, void*) { delete (Held*)held; };
  napi_add_finalizer(env, finish, held, release, nullptr, nullptr);
  return finish;
}

napi_value judgeNow(napi_env env, Judge* judge, const Question* questions, size_t count) {
  void* bytes;
  napi_value verdicts;
  if (napi_create_buffer(env, count, &bytes, &verdicts) != napi_ok) return nullptr;
  judge(questions, count, (uint8_t*)bytes);
  return verdicts;
}

// The one argument holds whole questions.
template <auto act>
napi_value withQuestions(napi_env env, napi_callback_info info) {
  napi_value argument;
  size_t given = 1, bytes;
  void *judge, *questions;
  bool isSound = napi_get_cb_info(env, info, &given, &argument, nullptr, &judge) == napi_ok &&
                 napi_get_buffer_info(env, argument, &questions, &bytes) == napi_ok &&
                 bytes % sizeof(Question) == 0;
  if (isSound) return act(env, (Judge*)judge, (const Question*)questions, bytes / sizeof(Question));
  napi_throw_type_error(env, nullptr, "a judge takes whole questions");
  return nullptr;
}

void addJudge(napi_env env, napi_value judges, const char* name, Judge* judge) {
  napi_property_descriptor methods[] = {
      {"now", nullptr, withQuestions<judgeNow>, {}, {}, {}, napi_default_method, (void*)judge},
      {"ahead", nullptr, withQuestions<startJob>, {}, {}, {}, napi_default_method, (void*)judge},
  };
  napi_value object;
  napi_create_object(env, &object);
  napi_define_properties(env, object, 2, methods);
  napi_set_named_property(env, judges, name, object);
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
