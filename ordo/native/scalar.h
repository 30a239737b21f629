// Arithmetic mod the group's order L, one number at a time.
#pragma once
#include "lanes.h"

namespace {
// The least word first.
struct Scalar {
  u64 words[4];
};

const Scalar L = {{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 0x1000000000000000}};
const Scalar TWO_TO_512 = {
    {0xa40611e3449c0f01, 0xd00e1ba768859347, 0xceec73d217f5be65, 0x0399411b7c309a3d}};
// Mod 2^64.
const u64 MINUS_INVERSE_OF_L = 0xd2b51da312547e1b;

bool isBelowL(const Scalar& s) {
  int i = 3;
  while (i > 0 && s.words[i] == L.words[i]) i--;
  return s.words[i] < L.words[i];
}

// Mod 2^256.
Scalar plainSum(Scalar a, const Scalar& b) {
  u128 carry = 0;
  for (int i = 0; i < 4; i++) {
    carry += (u128)a.words[i] + b.words[i];
    a.words[i] = carry;
    carry >>= 64;
  }
  return a;
}

// For one below 2L.
Scalar belowL(const Scalar& s) {
  const Scalar MINUS_L = {{-L.words[0], ~L.words[1], ~L.words[2], ~L.words[3]}};
  return isBelowL(s) ? s : plainSum(s, MINUS_L);
}

Scalar operator+(const Scalar& a, const Scalar& b) { return belowL(plainSum(a, b)); }

// a b / 2^256 (Montgomery), for a below L and any b. After each step t is below 2L.
Scalar dividedProduct(const Scalar& a, const Scalar& b) {
  Scalar t = {};
  for (u64 factor : b.words) {
    u128 carry = 0;
    for (int j = 0; j < 4; j++) {
      carry += (u128)a.words[j] * factor + t.words[j];
      t.words[j] = carry;
      carry >>= 64;
    }
    u64 top = carry, multiple = t.words[0] * MINUS_INVERSE_OF_L;
    carry = ((u128)multiple * L.words[0] + t.words[0]) >> 64;
    for (int j = 1; j < 4; j++) {
      carry += (u128)multiple * L.words[j] + t.words[j];
      t.words[j - 1] = carry;
      carry >>= 64;
    }
    t.words[3] = carry + top;
  }
  return belowL(t);
}

// a (low + 2^256 high), for any of them.
Scalar wideProduct(const Scalar& a, const Scalar& low, const Scalar& high) {
  Scalar shifted = dividedProduct(TWO_TO_512, a);
  return dividedProduct(shifted, low) + dividedProduct(dividedProduct(TWO_TO_512, shifted), high);
}
}  // namespace
