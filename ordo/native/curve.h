// Points of -x^2 + y^2 = 1 + d x^2 y^2, by the formulas of RFC 8032, 5.1.3 and 5.1.4. They are
// complete: they hold for any points of the curve, equal ones and those of small order too.
#pragma once
#include "field.h"

namespace {
// It is (x / z, y / z), and x y = z t.
struct Point {
  Element x, y, z, t;
};

// A point as it is added: y + x, y - x, 2 z and 2 d t.
struct Addend {
  Element sum, difference, z2, t2d;
};

INLINE Point identity() { return {constant(0), constant(1), constant(1), constant(0)}; }

Addend addendOf(const Point& p) {
  return {p.y + p.x, p.y - p.x, p.z + p.z, p.t * (curveD() + curveD())};
}

Point operator+(const Point& p, const Addend& q) {
  Element a = (p.y - p.x) * q.difference, b = (p.y + p.x) * q.sum;
  Element c = p.t * q.t2d, d = p.z * q.z2;
  Element e = b - a, f = d - c, g = d + c, h = b + a;
  return {e * f, g * h, f * g, e * h};
}

// At least once. Doubling reads no t, so only the last makes it.
Point doubled(Point p, int times) {
  for (;;) {
    Element a = square(p.x), b = square(p.y), zz = square(p.z);
    Element h = a + b, e = h - square(p.x + p.y), g = a - b, f = zz + zz + g;
    p.x = e * f;
    p.y = g * h;
    p.z = f * g;
    if (--times == 0) return {p.x, p.y, p.z, e * h};
  }
}

Mask isIdentity(const Point& p) { return isZero(p.x) & isZero(p.y - p.z) & !isZero(p.z); }

// E7: y may be unreduced, and x = 0 may have either sign. Gives the lanes in which both are points.
Mask decodeBoth(const Wide encodings[2], Point points[2]) {
  Element y[2], u[2], v[2], uv3[2], uv7[2];
  for (int i = 0; i < 2; i++) {
    y[i] = elementOf(encodings[i]);
    Element yy = square(y[i]);
    u[i] = yy - constant(1);
    v[i] = yy * curveD() + constant(1);
    Element vv = square(v[i]);
    uv3[i] = u[i] * vv * v[i];
    uv7[i] = uv3[i] * square(vv);
  }
  Pair powers = nearRoot({uv7[0], uv7[1]});
  Mask isPoint[2];
  for (int i = 0; i < 2; i++) {
    Element x = uv3[i] * (i == 0 ? powers.first : powers.second);
    Element vxx = square(x) * v[i];
    Mask isRoot = isZero(vxx - u[i]);
    isPoint[i] = isRoot | isZero(vxx + u[i]);
    x = choose(isRoot, x, x * rootOfMinusOne());
    x = choose((reduced(x).limbs[0] & 1) == encodings[i].words[3] >> 63, x, -x);
    points[i] = {x, y[i], constant(1), x * y[i]};
  }
  return isPoint[0] & isPoint[1];
}

// A point's multiples from 0 to 8.
struct Table {
  Addend multiples[9];

  void fill(Point p) {
    multiples[0] = {constant(1), constant(1), constant(2), constant(0)};
    multiples[1] = addendOf(p);
    for (int i = 2; i <= 8; i++) multiples[i] = addendOf(p = p + multiples[1]);
  }

  // The multiple `nibble` - 8.
  Addend at(Word nibble) const {
    Mask isNegative = nibble < 8;
    Word size = isNegative ? 8 - nibble : nibble - 8;
    Addend q = {pick(&Addend::sum, size), pick(&Addend::difference, size), pick(&Addend::z2, size),
                pick(&Addend::t2d, size)};
    return {choose(isNegative, q.difference, q.sum), choose(isNegative, q.sum, q.difference), q.z2,
            choose(isNegative, -q.t2d, q.t2d)};
  }

  INLINE Element pick(Element Addend::*part, Word size) const {
    if (LANES == 1) return multiples[laneOf(size, 0)].*part;
    Element result = multiples[0].*part;
    UNROLLED for (u64 i = 1; i <= 8; i++) result = choose(size == i, multiples[i].*part, result);
    return result;
  }
};
}  // namespace
