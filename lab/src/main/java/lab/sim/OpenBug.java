package lab.sim;

import java.util.Locale;

/** The open bugs by which an honest key can sign twice. Remove each when it is mended. */
enum OpenBug {
  FAILOVER,
  LOST_LOG_TIME_GOES_BACK,
  TWIN_HEARD_TOO_LATE;

  /** How the names of their counts begin, in a report. */
  static final String PREFIX = "second signatures by the open bug ";

  String countName() {
    return PREFIX + name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
