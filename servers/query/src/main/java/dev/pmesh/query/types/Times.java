package dev.pmesh.query.types;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Codecs for dates and times, whose text is in the ISO date style and the postgres interval style.
 */
final class Times {
  static final Codec DATE = new Codec(Times::date, Times::date);
  static final Codec TIMESTAMP = new Codec(Times::timestamp, Times::timestamp);
  static final Codec TIME =
      new Codec(text -> Longs.toByteArray(micros(text)), in -> time(in.getLong()));
  static final Codec TIMETZ =
      new Codec(Times::timeWithZone, in -> time(in.getLong()) + zone(-in.getInt()));
  static final Codec INTERVAL =
      new Codec(
          Times::interval,
          in ->
              "%d microseconds %+d days %+d months"
                  .formatted(in.getLong(), in.getInt(), in.getInt()));

  private static final OffsetDateTime EPOCH =
      LocalDateTime.of(2000, 1, 1, 0, 0).atOffset(ZoneOffset.UTC);
  private static final long MICROS_A_DAY = 86_400_000_000L;
  private static final Pattern CLOCK = Pattern.compile("([+-]?)(\\d+):(\\d+):([\\d.]+)([+-].*)?");
  private static final Pattern UNITS = Pattern.compile("([+-]?\\d+) (year|mon|day)");
  private static final DateTimeFormatter ISO =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR_OF_ERA, 4, 7, SignStyle.NOT_NEGATIVE)
          .appendPattern("-MM-dd[ HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 6, true)
          .appendPattern("][")
          .appendOffset("+HH:mm:ss", "+00:00:00")
          .appendPattern("]")
          .appendText(ChronoField.ERA, Map.of(0L, " BC", 1L, ""))
          .toFormatter(Locale.ROOT);

  private Times() {}

  private static byte[] date(String text) {
    return Ints.toByteArray(
        switch (text) {
          case "infinity" -> Integer.MAX_VALUE;
          case "-infinity" -> Integer.MIN_VALUE;
          default -> (int) EPOCH.toLocalDate().until(LocalDate.parse(text, ISO), ChronoUnit.DAYS);
        });
  }

  private static String date(ByteBuffer in) {
    int days = in.getInt();
    boolean infinite = days == Integer.MAX_VALUE || days == Integer.MIN_VALUE;
    return infinite ? infinity(days) : ISO.format(EPOCH.toLocalDate().plusDays(days));
  }

  private static byte[] timestamp(String text) {
    if (text.endsWith("infinity")) {
      return Longs.toByteArray(text.startsWith("-") ? Long.MIN_VALUE : Long.MAX_VALUE);
    }
    TemporalAccessor parsed = ISO.parse(text);
    ZoneOffset zone =
        parsed.isSupported(ChronoField.OFFSET_SECONDS) ? ZoneOffset.from(parsed) : ZoneOffset.UTC;
    return Longs.toByteArray(
        EPOCH.until(LocalDateTime.from(parsed).atOffset(zone), ChronoUnit.MICROS));
  }

  /** With a zero offset, which PostgreSQL ignores in a timestamp without a zone. */
  private static String timestamp(ByteBuffer in) {
    long micros = in.getLong();
    boolean infinite = micros == Long.MAX_VALUE || micros == Long.MIN_VALUE;
    return infinite ? infinity(micros) : ISO.format(EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  private static String infinity(long sign) {
    return sign > 0 ? "infinity" : "-infinity";
  }

  private static String time(long micros) {
    return micros == MICROS_A_DAY
        ? "24:00:00"
        : LocalTime.ofNanoOfDay(Math.multiplyExact(micros, 1000)).toString();
  }

  private static String zone(int seconds) {
    return seconds == 0 ? "+00" : ZoneOffset.ofTotalSeconds(seconds).getId();
  }

  private static byte[] timeWithZone(String text) {
    int west = -ZoneOffset.of(text.replaceFirst("[^+-]*", "")).getTotalSeconds();
    return ByteBuffer.allocate(12).putLong(micros(text)).putInt(west).array();
  }

  private static byte[] interval(String text) {
    int months = 0;
    int days = 0;
    for (Matcher unit = UNITS.matcher(text); unit.find(); ) {
      int count = Integer.parseInt(unit.group(1));
      days += unit.group(2).equals("day") ? count : 0;
      months += unit.group(2).equals("day") ? 0 : unit.group(2).equals("year") ? 12 * count : count;
    }
    return ByteBuffer.allocate(16).putLong(micros(text)).putInt(days).putInt(months).array();
  }

  /** The length of the {@code h:mm:ss} in the text, whose hours may be 24 or more. */
  private static long micros(String text) {
    Matcher clock = CLOCK.matcher(text);
    if (!clock.find()) {
      return 0;
    }
    long minutes = Long.parseLong(clock.group(2)) * 60 + Long.parseLong(clock.group(3));
    long micros = minutes * 60_000_000 + Math.round(Double.parseDouble(clock.group(4)) * 1e6);
    return clock.group(1).equals("-") ? -micros : micros;
  }
}
