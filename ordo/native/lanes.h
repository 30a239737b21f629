// All that depends on the processor: a word of several lanes, and the product of two field elements.
//
// Each product takes and gives limbs that are under 2^width + 2^18.
#pragma once
#include <stdint.h>
#if defined(__AVX2__)
#include <immintrin.h>
#endif

#define INLINE inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 10")

namespace {
typedef uint64_t u64;
typedef unsigned __int128 u128;

#if defined(__AVX512IFMA__)
typedef u64 Word __attribute__((vector_size(64)));
const int LIMBS = 5;
#elif defined(__AVX2__)
typedef u64 Word __attribute__((vector_size(32)));
const int LIMBS = 10;
#else
typedef u64 Word;
const int LIMBS = 5;
#endif

const int LANES = sizeof(Word) / sizeof(u64);

// In each lane, a number mod p = 2^255 - 19. Its limbs have 51 bits, or 26 and 25 in turn.
struct Element {
  Word limbs[LIMBS];
};

constexpr int startOf(int limb) { return (255 * limb + LIMBS - 1) / LIMBS; }
constexpr int widthOf(int limb) { return startOf(limb + 1) - startOf(limb); }
constexpr u64 maskOf(int limb) { return (u64(1) << widthOf(limb)) - 1; }

INLINE Word times19(Word x) { return x + (x << 1) + (x << 4); }

// Each limb hands its excess to the next, all at once. That of the last is worth 19.
INLINE Element carried(const Element& f) {
  Element result;
  UNROLLED for (int i = 0; i < LIMBS; i++) {
    int lower = (i + LIMBS - 1) % LIMBS;
    Word excess = f.limbs[lower] >> widthOf(lower);
    result.limbs[i] = (f.limbs[i] & maskOf(i)) + (i == 0 ? times19(excess) : excess);
  }
  return result;
}

// A square takes each product of two different limbs once, and doubles it.
#if defined(__AVX512IFMA__)

template <bool isSquare>
INLINE Element product(const Element& f, const Element& g) {
  // The halves of products of 104 bits, by column: those that count once, and twice.
  __m512i low[2][10] = {}, high[2][10] = {};
  UNROLLED for (int i = 0; i < 5; i++) {
    UNROLLED for (int j = isSquare ? i : 0; j < 5; j++) {
      int twice = isSquare && i != j;
      __m512i a = (__m512i)f.limbs[i], b = (__m512i)g.limbs[j];
      low[twice][i + j] = _mm512_madd52lo_epu64(low[twice][i + j], a, b);
      high[twice][i + j + 1] = _mm512_madd52hi_epu64(high[twice][i + j + 1], a, b);
    }
  }
  // A high half begins at bit 52, so it counts double. Each column is under 15 * 2^52.
  Word columns[10];
  UNROLLED for (int k = 0; k < 10; k++) {
    Word doubled = (Word)low[1][k] + (Word)high[0][k] + ((Word)high[1][k] << 1);
    columns[k] = (Word)low[0][k] + (doubled << 1);
  }
  Element result;
  UNROLLED for (int k = 0; k < 5; k++) result.limbs[k] = columns[k] + times19(columns[k + 5]);
  return carried(result);
}

#elif defined(__AVX2__)

// Of the low 32 bits of each.
INLINE Word times(Word a, Word b) { return (Word)_mm256_mul_epu32((__m256i)a, (__m256i)b); }

template <bool isSquare>
INLINE Element product(const Element& f, const Element& g) {
  // Under 2^31.
  Element wrapped;
  UNROLLED for (int j = 0; j < 10; j++) wrapped.limbs[j] = times(g.limbs[j], Word{} + 19);
  // Each column is under 2^61.
  Element result = {};
  UNROLLED for (int i = 0; i < 10; i++) {
    UNROLLED for (int j = isSquare ? i : 0; j < 10; j++) {
      // Two odd limbs together begin one bit above their column.
      int doublings = (i & j & 1) + (isSquare && i != j);
      Word& column = result.limbs[(i + j) % 10];
      column += times(f.limbs[i] << doublings, (i + j < 10 ? g : wrapped).limbs[j]);
      // Or the compiler makes all products before any sum, and keeps them on the stack.
      asm("" : "+x"(column));
    }
  }
  return carried(carried(result));
}

#else

template <bool isSquare>
INLINE Element product(const Element& f, const Element& g) {
  Element result;
  u64 excess = 0;
  UNROLLED for (int k = 0; k < 5; k++) {
    // Under 2^109.
    u128 column = excess;
    UNROLLED for (int i = 0; i < 5; i++) {
      int j = (k + 5 - i) % 5;
      if (isSquare && j < i) continue;
      u64 a = f.limbs[i] << (isSquare && i != j), b = g.limbs[j] * (i + j < 5 ? 1 : 19);
      column += (u128)a * b;
    }
    result.limbs[k] = (u64)column & maskOf(k);
    excess = column >> 51;
  }
  result.limbs[0] += 19 * excess;
  result.limbs[1] += result.limbs[0] >> 51;
  result.limbs[0] &= maskOf(0);
  return result;
}

#endif
}  // namespace
