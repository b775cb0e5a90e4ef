package dev.pmesh.audit.report;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** Times as people type and read them. */
public final class Moments {
  private static final DateTimeFormatter MILLIS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  private static final Duration CLOCKS_DIFFER = Duration.ofMinutes(1);

  private Moments() {}

  /**
   * Reads {@code now}, an age such as {@code 90s}, {@code 15m}, {@code 6h} or {@code 30d}, a UTC
   * date, an ISO 8601 time with its offset, or a UTC time such as {@code 2027-01-08 13:48}.
   *
   * @throws IllegalArgumentException for anything else
   */
  public static Instant parse(String text) {
    try {
      if (text.equalsIgnoreCase("now")) {
        return Instant.now();
      }
      if (text.matches("\\d{1,6}[smhd]")) {
        return Instant.now().minus(Duration.parse((text.endsWith("d") ? "P" : "PT") + text));
      }
      String iso = text.replaceFirst("^([\\d-]+)[ T]([\\d:.]+)( UTC)?$", "$1T$2Z");
      Instant time =
          iso.contains("T")
              ? OffsetDateTime.parse(iso).toInstant()
              : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
      return Instant.ofEpochMilli(time.toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a time like 15m, 6h, 30d, 2027-01-31, 2027-01-31 18:00 or 2027-01-31T18:00:00Z",
          e);
    }
  }

  /**
   * Refuses a span that holds no time, since an empty answer would read as "nothing happened".
   *
   * @throws IllegalArgumentException unless {@code since} is null, or before {@code until} or else
   *     now
   */
  public static void requireSpan(@Nullable Instant since, @Nullable Instant until) {
    if (since != null && until == null && since.isAfter(Instant.now().plus(CLOCKS_DIFFER))) {
      throw new IllegalArgumentException("'since' (" + format(since) + ") is in the future");
    }
    if (since != null && until != null && !since.isBefore(until)) {
      throw new IllegalArgumentException(
          "'since' (" + format(since) + ") must be before 'until' (" + format(until) + ")");
    }
  }

  /** UTC with milliseconds, always of the same width. */
  public static String format(Instant time) {
    return MILLIS.format(time);
  }
}
