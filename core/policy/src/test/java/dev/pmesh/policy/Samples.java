package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The policy that most tests start from. */
public final class Samples {
  public static final String TEXT = new String(resource("/policy.yaml"), StandardCharsets.UTF_8);
  public static final Policy POLICY = Policy.EMPTY.next(TEXT);

  private Samples() {}

  /** The sample's text with pairs of replacements, each of which must apply. */
  public static String edited(String... fromAndTo) {
    String text = TEXT;
    for (int i = 0; i < fromAndTo.length; i += 2) {
      assertThat(text).contains(fromAndTo[i]);
      text = text.replace(fromAndTo[i], fromAndTo[i + 1]);
    }
    return text;
  }

  static Label label(String... categories) {
    return POLICY.label(List.of(categories));
  }

  static byte[] resource(String name) {
    try (InputStream in = Samples.class.getResourceAsStream(name)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
