package dev.pmesh.pipeline;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Dates and timestamps as the server has them. Each driver gets some wrong, and not the same. */
final class Times {
  private static final int NEAR_YEARS = 4000;

  private static final Map<String, List<Temporal>> ENDS =
      Map.of(
          "infinity", List.of(LocalDate.MAX, LocalDateTime.MAX, OffsetDateTime.MAX),
          "-infinity", List.of(LocalDate.MIN, LocalDateTime.MIN, OffsetDateTime.MIN));

  private static final DateTimeFormatter SERVER =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR_OF_ERA, 4, 10, SignStyle.NOT_NEGATIVE)
          .appendPattern("-MM-dd[ HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .optionalStart()
          .appendOffset("+HH:mm:ss", "+00:00:00")
          .appendPattern("]]")
          .appendText(ChronoField.ERA, Map.of(0L, " BC", 1L, ""))
          .toFormatter(Locale.ROOT);

  private Times() {}

  /** A timestamp in whole microseconds and in UTC, and any other value as it is. */
  static @Nullable Object asStored(@Nullable Object value) {
    if (value instanceof LocalDateTime local && yearsAway(local) < Year.MAX_VALUE) {
      return local.plusNanos(500).truncatedTo(ChronoUnit.MICROS);
    }
    if (value instanceof OffsetDateTime moment && yearsAway(moment) < Year.MAX_VALUE) {
      return moment
          .withOffsetSameInstant(ZoneOffset.UTC)
          .plusNanos(500)
          .truncatedTo(ChronoUnit.MICROS);
    }
    return value;
  }

  /** The drivers would cut such a value down to some range, so it goes as text. */
  static boolean isRemote(@Nullable Object value) {
    return (value instanceof LocalDate
            || value instanceof LocalDateTime
            || value instanceof OffsetDateTime)
        && yearsAway((Temporal) value) > NEAR_YEARS;
  }

  private static int yearsAway(Temporal time) {
    return Math.abs(time.get(ChronoField.YEAR));
  }

  static String print(Temporal time) {
    return ENDS.entrySet().stream()
        .filter(end -> end.getValue().contains(time))
        .map(Map.Entry::getKey)
        .findAny()
        .orElseGet(() -> SERVER.format(time));
  }

  static Object parse(String text, Class<?> type) {
    List<Temporal> ends = ENDS.get(text);
    return ends != null
        ? ends.stream().filter(type::isInstance).findAny().orElseThrow()
        : SERVER.parseBest(text, Times::inUtc, LocalDateTime::from, LocalDate::from);
  }

  private static OffsetDateTime inUtc(TemporalAccessor parsed) {
    return OffsetDateTime.from(parsed).withOffsetSameInstant(ZoneOffset.UTC);
  }
}
