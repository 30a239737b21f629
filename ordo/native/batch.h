// What the binding and the arithmetic share.
#pragma once
#include <stddef.h>
#include <stdint.h>

// All numbers are little-endian.
struct Question {
  uint8_t key[32], R[32], S[32];
  // SHA-512(R, key, message)
  uint8_t digest[64];
  // Random, secret, and new for each question.
  uint8_t weight[16];
};

// Sets each verdict to 1 if E7 accepts that signature, and otherwise to 0.
typedef void Judge(const Question* questions, size_t count, uint8_t* verdicts);

// batch.cc, compiled for each kind of processor.
Judge judgePortably, judgeWithAvx2, judgeWithIfma;
