// Arithmetic mod p = 2^255 - 19, in every lane at once. Every result has been carried, so each limb
// is always under 2^width + 2^18. Nothing here is secret, but the weights of a batch.
#pragma once
#include <string.h>

#include "lanes.h"

namespace {
// A truth for each lane. `mask ? a : b` chooses lane by lane.
typedef decltype(Word{} == 0) Mask;

// 256 bits in each lane, the least first.
struct Wide {
  Word words[4];
};

INLINE u64 laneOf(const Word& word, int lane) {
  u64 value;
  memcpy(&value, (const char*)&word + 8 * lane, 8);
  return value;
}

INLINE bool holdsIn(Mask mask, int lane) { return laneOf(mask ? Word{} + 1 : Word{}, lane); }

// From 32 bytes.
INLINE void setLane(Wide& wide, int lane, const void* bytes) {
  for (int i = 0; i < 4; i++) memcpy((char*)&wide.words[i] + 8 * lane, (const char*)bytes + 8 * i, 8);
}

// From the low 255 bits, which may make p or more.
INLINE Element elementOf(const Wide& wide) {
  Element result;
  UNROLLED for (int i = 0; i < LIMBS; i++) {
    int word = startOf(i) / 64, shift = startOf(i) % 64;
    Word bits = wide.words[word] >> shift;
    if (shift + widthOf(i) > 64) bits |= wide.words[word + 1] << (64 - shift);
    result.limbs[i] = bits & maskOf(i);
  }
  return result;
}

// These are no globals, since those would be set at loading, on any processor.
INLINE Element constant(u64 w0, u64 w1 = 0, u64 w2 = 0, u64 w3 = 0) {
  return elementOf({{Word{} + w0, Word{} + w1, Word{} + w2, Word{} + w3}});
}

INLINE Element curveD() {
  return constant(0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73);
}

INLINE Element rootOfMinusOne() {
  return constant(0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b);
}

INLINE Element operator+(Element f, const Element& g) {
  UNROLLED for (int i = 0; i < LIMBS; i++) f.limbs[i] += g.limbs[i];
  return carried(f);
}

// It adds 2p, each of whose limbs is above any of g's.
INLINE Element operator-(Element f, const Element& g) {
  UNROLLED for (int i = 0; i < LIMBS; i++) f.limbs[i] += 2 * (maskOf(i) - (i ? 0 : 18)) - g.limbs[i];
  return carried(f);
}

INLINE Element operator-(const Element& f) { return Element{} - f; }

Element operator*(const Element& f, const Element& g) { return product<false>(f, g); }

Element square(const Element& f) { return product<true>(f, f); }

INLINE Element choose(Mask mask, const Element& yes, Element no) {
  UNROLLED for (int i = 0; i < LIMBS; i++) no.limbs[i] = mask ? yes.limbs[i] : no.limbs[i];
  return no;
}

// The same number below p. It was below 2p, so it is p or more exactly if adding 19 reaches 2^255.
Element reduced(Element f) {
  Word isOver = Word{} + 19;
  UNROLLED for (int i = 0; i < LIMBS; i++) isOver = (f.limbs[i] + isOver) >> widthOf(i);
  Word carry = times19(isOver);
  UNROLLED for (int i = 0; i < LIMBS; i++) {
    carry += f.limbs[i];
    f.limbs[i] = carry & maskOf(i);
    carry >>= widthOf(i);
  }
  return f;
}

Mask isZero(const Element& f) {
  Word bits = {};
  for (Word limb : reduced(f).limbs) bits |= limb;
  return bits == 0;
}

// Two at once, since one chain of squares would wait for itself.
struct Pair {
  Element first, second;
};

Pair operator*(const Pair& f, const Pair& g) { return {f.first * g.first, f.second * g.second}; }

Pair squared(Pair f, int times) {
  while (times-- > 0) f = {product<true>(f.first, f.first), product<true>(f.second, f.second)};
  return f;
}

// To the power (p - 5) / 8 = 2^252 - 3. `onesN` is z to the power 2^N - 1.
Pair nearRoot(const Pair& z) {
  Pair z2 = squared(z, 1), z9 = squared(z2, 2) * z;
  Pair ones5 = squared(z9 * z2, 1) * z9;
  Pair ones10 = squared(ones5, 5) * ones5;
  Pair ones20 = squared(ones10, 10) * ones10;
  Pair ones40 = squared(ones20, 20) * ones20;
  Pair ones50 = squared(ones40, 10) * ones10;
  Pair ones100 = squared(ones50, 50) * ones50;
  Pair ones200 = squared(ones100, 100) * ones100;
  Pair ones250 = squared(ones200, 50) * ones50;
  return squared(ones250, 2) * z;
}
}  // namespace
