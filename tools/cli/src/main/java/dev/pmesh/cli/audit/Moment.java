package dev.pmesh.cli.audit;

import dev.pmesh.audit.report.Moments;
import java.time.Instant;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option that names a time. */
public final class Moment implements ITypeConverter<Instant> {
  public static final String FORMS = "an age (15m, 6h, 30d), a UTC date or an ISO 8601 time";

  @Override
  public Instant convert(String text) {
    try {
      return Moments.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
