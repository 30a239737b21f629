package lab.judge;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.DoubleStream;

/** Lines over the seconds of a run, as SVG, with the steps marked. */
final class Chart {
  record Point(double seconds, double value) {}

  record Line(String label, String colour, List<Point> points) {}

  record Mark(String label, double fromSeconds, double untilSeconds) {}

  private static final int WIDTH = 960;
  private static final int HEIGHT = 260;
  private static final int MARGIN = 40;
  private static final int MAX_TICKS = 8;

  private final double seconds;
  private final double top;
  private final List<Line> lines;
  private final StringBuilder svg = new StringBuilder();

  /** An infinite value is drawn at the top. */
  Chart(double seconds, List<Line> lines) {
    this.seconds = Math.max(1, seconds);
    this.lines = lines;
    this.top =
        1.1
            * lines.stream()
                .flatMap(line -> line.points().stream())
                .mapToDouble(Point::value)
                .filter(Double::isFinite)
                .reduce(1, Math::max);
  }

  String svg(List<Mark> marks) {
    add("<svg viewBox='0 0 %d %d' role='img'>", WIDTH, HEIGHT);
    Set<String> labelled = new HashSet<>();
    for (Mark mark : marks) {
      double left = x(mark.fromSeconds());
      add(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#d9480f' opacity='.16'><title>%s</title></rect>",
          left,
          MARGIN,
          Math.max(2, x(mark.untilSeconds()) - left),
          HEIGHT - 2 * MARGIN,
          mark.label());
      if (labelled.add(mark.label())) {
        add(
            "<text x='%.1f' y='%d' fill='#d9480f'>%s</text>",
            left, MARGIN - 4 - 12 * (labelled.size() % 3), mark.label());
      }
    }
    drawAxes();
    for (Line line : lines) {
      add("<polyline fill='none' stroke='%s' points='", line.colour());
      line.points().forEach(point -> add("%.1f,%.1f ", x(point.seconds()), y(point.value())));
      add(
          "'/><text x='%d' y='%d' fill='%s'>%s</text>",
          MARGIN + 120 * lines.indexOf(line), HEIGHT - 6, line.colour(), line.label());
    }
    return svg + "</svg>";
  }

  private void drawAxes() {
    for (double value : ticks(top)) {
      add("<path d='M%d %.1fH%d' stroke='#8884'/>", MARGIN, y(value), WIDTH - MARGIN);
      add("<text x='%d' y='%.1f' text-anchor='end'>%.0f</text>", MARGIN - 4, y(value) + 4, value);
    }
    for (double at : ticks(seconds)) {
      add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%.0f s</text>",
          x(at), HEIGHT - MARGIN + 16, at);
    }
  }

  /** Whole multiples of 1, 2 or 5 times a power of ten. */
  private static double[] ticks(double most) {
    double step =
        DoubleStream.iterate(1, power -> 10 * power)
            .flatMap(power -> DoubleStream.of(power, 2 * power, 5 * power))
            .filter(each -> each * MAX_TICKS >= most)
            .findFirst()
            .orElseThrow();
    return DoubleStream.iterate(0, tick -> tick <= most, tick -> tick + step).toArray();
  }

  private double x(double at) {
    return MARGIN + (WIDTH - 2 * MARGIN) * Math.clamp(at / seconds, 0, 1);
  }

  private double y(double value) {
    return HEIGHT - MARGIN - (HEIGHT - 2 * MARGIN) * Math.min(1, value / top);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values));
  }
}
