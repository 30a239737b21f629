// Ed25519 signatures in batches (E7). See journal/decisions/ordo/ordo-batches.md.
//
// Signatures lie in rows, one to a lane. Each lane has an equation of its own over all rows, with a
// random odd weight z below 2^128 for each signature:
//
//   [8]( sum [z]R + sum [z k]A + [sum z S](-B) ) = 0
//
// It holds if all are valid. Otherwise it fails, but for a chance of 2^-127, and always if there is
// only one row. So the signatures of a lane that fails are judged again, in rows of their own.
//
// This is compiled once for each kind of processor. It must therefore share no inline function with
// the other copies: all is in an unnamed namespace, and it uses no C++ library.
#include "batch.h"

#include "curve.h"
#include "scalar.h"

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "Ordo needs a little-endian processor");

namespace {
// The rows share their doublings. More would gain under a tenth.
const int MOST_ROWS = 16;
const int MOST = MOST_ROWS * LANES;
// A weight has 128 bits, and the last digit takes a carry.
const int DIGITS = 64, WEIGHT_DIGITS = 33;

// In each lane, a point times a scalar below L.
struct Term {
  Table table;
  // The scalar plus 0x88...8, so each nibble is a signed digit plus 8.
  Wide nibbles;
  // The digits from here on are 0.
  int digits;

  void setScalar(int lane, const Scalar& scalar) {
    const u64 EIGHTS = 0x8888888888888888;
    setLane(nibbles, lane, plainSum(scalar, {{EIGHTS, EIGHTS, EIGHTS, EIGHTS}}).words);
  }
};

Point sumOf(const Term* terms, int count) {
  Point sum = identity();
  for (int digit = DIGITS - 1; digit >= 0; digit--) {
    if (digit < DIGITS - 1) sum = doubled(sum, 4);
    for (const Term* term = terms; term < terms + count; term++) {
      if (digit >= term->digits) continue;
      sum = sum + term->table.at(term->nibbles.words[digit / 16] >> 4 * (digit % 16) & 15);
    }
  }
  return sum;
}

Scalar scalarOf(const uint8_t* bytes, int length = 32) {
  Scalar scalar = {};
  memcpy(scalar.words, bytes, length);
  return scalar;
}

class Batch {
 public:
  // Of at most MOST.
  void judge(const Question* questions, int count, uint8_t* verdicts) {
    const Question* all[MOST];
    for (int i = 0; i < count; i++) all[i] = &questions[i];
    Mask holds = test(all, count, verdicts);

    const Question* doubted[MOST];
    int doubts = 0;
    for (int i = 0; i < count; i++) {
      if (!verdicts[i] || holdsIn(holds, i % LANES)) continue;
      verdicts[i] = 0;
      if (count > LANES) doubted[doubts++] = all[i];
    }
    for (int first = 0; first < doubts; first += LANES) {
      int length = doubts - first < LANES ? doubts - first : LANES;
      uint8_t areWellFormed[LANES];
      holds = test(doubted + first, length, areWellFormed);
      for (int lane = 0; lane < length; lane++) {
        verdicts[doubted[first + lane] - questions] = areWellFormed[lane] && holdsIn(holds, lane);
      }
    }
  }

 private:
  // That of -B, and then R and A for each row.
  Term terms[1 + 2 * MOST_ROWS];
  Scalar totals[LANES];

  // Gives the lanes whose equations hold. Those leave out the signatures that are not well formed.
  Mask test(const Question* const* questions, int count, uint8_t* areWellFormed) {
    memset(totals, 0, sizeof totals);
    Term* next = terms + 1;
    for (int first = 0; first < count; first += LANES, next += 2) {
      setRow(next, questions + first, count - first, areWellFormed + first);
    }
    Element x = constant(0xc9562d608f25d51a, 0x692cc7609525a7b2, 0xc0a4e231fdd6dc5c, 0x216936d3cd6e53fe);
    Element y = constant(0x6666666666666658, 0x6666666666666666, 0x6666666666666666, 0x6666666666666666);
    terms[0].table.fill({-x, y, constant(1), -(x * y)});
    terms[0].digits = DIGITS;
    for (int lane = 0; lane < LANES; lane++) terms[0].setScalar(lane, totals[lane]);
    return isIdentity(doubled(sumOf(terms, next - terms), 3));
  }

  // A lane that is unused or not well formed gets the weight 0, which only ever adds the identity.
  void setRow(Term row[2], const Question* const* questions, int left, uint8_t* areWellFormed) {
    Wide encodings[2] = {};
    for (int lane = 0; lane < LANES && lane < left; lane++) {
      setLane(encodings[0], lane, questions[lane]->R);
      setLane(encodings[1], lane, questions[lane]->key);
    }
    Point points[2];
    Mask arePoints = decodeBoth(encodings, points);
    for (int i = 0; i < 2; i++) {
      row[i].table.fill(points[i]);
      row[i].digits = i == 0 ? WEIGHT_DIGITS : DIGITS;
      for (int lane = 0; lane < LANES; lane++) row[i].setScalar(lane, {});
    }
    for (int lane = 0; lane < LANES && lane < left; lane++) {
      const Question& question = *questions[lane];
      Scalar S = scalarOf(question.S), z = scalarOf(question.weight, sizeof question.weight);
      z.words[0] |= 1;
      areWellFormed[lane] = holdsIn(arePoints, lane) && isBelowL(S);
      if (!areWellFormed[lane]) continue;
      row[0].setScalar(lane, z);
      row[1].setScalar(lane, wideProduct(z, scalarOf(question.digest), scalarOf(question.digest + 32)));
      totals[lane] = totals[lane] + wideProduct(z, S, {});
    }
  }
};
}  // namespace

void JUDGE(const Question* questions, size_t count, uint8_t* verdicts) {
  // It is too large for a stack that a program may have filled.
  static thread_local Batch batch;
  for (size_t first = 0; first < count; first += MOST) {
    batch.judge(questions + first, count - first < MOST ? count - first : MOST, verdicts + first);
  }
}
