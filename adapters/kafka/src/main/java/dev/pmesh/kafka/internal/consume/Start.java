package dev.pmesh.kafka.internal.consume;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;

/** Where a new group begins. */
record Start(Start.Type type, Duration ago) {
  private static final String SETTING = ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
  private static final String AGO = "by_duration:";
  private static final String FORMS =
      SETTING + " must be earliest, latest, none or such as by_duration:PT1H, and is ";

  enum Type {
    EARLIEST,
    LATEST,
    BY_DURATION,
    NONE
  }

  static Start of(Map<String, ?> settings) {
    Object given = settings.get(SETTING);
    String chosen = given == null ? "earliest" : given.toString().trim();
    return switch (chosen) {
      case "earliest" -> new Start(Type.EARLIEST, Duration.ZERO);
      case "latest" -> new Start(Type.LATEST, Duration.ZERO);
      case "none" -> new Start(Type.NONE, Duration.ZERO);
      default -> new Start(Type.BY_DURATION, durationIn(chosen));
    };
  }

  /** Whether a new group begins otherwise than a partition that a group gains later. */
  boolean dependsOnTheGroup() {
    return type != Type.EARLIEST;
  }

  private static Duration durationIn(String chosen) {
    checkArgument(chosen.startsWith(AGO), "%s%s", FORMS, chosen);
    try {
      Duration ago = Duration.parse(chosen.substring(AGO.length()));
      checkArgument(!ago.isNegative(), "%s%s", FORMS, chosen);
      return ago;
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(FORMS + chosen, e);
    }
  }
}
