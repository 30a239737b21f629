// One thread for the whole process, which judges batches ahead of need. Whoever needs a batch that it
// has not begun judges that itself, so nobody waits for more than one batch.
#pragma once
#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "batch.h"

namespace {
struct Job {
  Judge* judge;
  std::vector<Question> questions;
  std::vector<uint8_t> verdicts;
  enum { WAITING, TAKEN, DONE } state = WAITING;
};

class Helper {
 public:
  // It is never destroyed, since its thread runs until the process has gone.
  static Helper& instance() {
    static Helper* helper = new Helper;
    return *helper;
  }

  void offer(const std::shared_ptr<Job>& job) {
    std::lock_guard<std::mutex> lock(mutex);
    if (queue.size() < MOST_WAITING) queue.push_back(job);
    offered.notify_one();
  }

  void finish(Job& job) {
    std::unique_lock<std::mutex> lock(mutex);
    doIfWaiting(job, lock);
    done.wait(lock, [&] { return job.state == Job::DONE; });
  }

 private:
  static const size_t MOST_WAITING = 32;

  std::mutex mutex;
  std::condition_variable offered, done;
  std::deque<std::shared_ptr<Job>> queue;

  // If the system has no thread to give, each job is left for `finish`.
  Helper() {
    pthread_t thread;
    pthread_create(&thread, nullptr, serve, this);
  }

  static void* serve(void* self) {
    Helper& helper = *(Helper*)self;
    std::unique_lock<std::mutex> lock(helper.mutex);
    for (;;) {
      helper.offered.wait(lock, [&] { return !helper.queue.empty(); });
      std::shared_ptr<Job> job = helper.queue.front();
      helper.queue.pop_front();
      helper.doIfWaiting(*job, lock);
    }
  }

  void doIfWaiting(Job& job, std::unique_lock<std::mutex>& lock) {
    if (job.state != Job::WAITING) return;
    job.state = Job::TAKEN;
    lock.unlock();
    job.judge(job.questions.data(), job.verdicts.size(), job.verdicts.data());
    job.questions = std::vector<Question>();
    lock.lock();
    job.state = Job::DONE;
    done.notify_all();
  }
};
}  // namespace
