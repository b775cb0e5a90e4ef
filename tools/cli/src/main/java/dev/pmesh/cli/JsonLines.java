package dev.pmesh.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** For commands that answer each line of their input with a line of JSON. */
public final class JsonLines {
  public static final int MAX_LINE_BYTES = 16 << 20;

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private JsonLines() {}

  /** Prints the answer to each line, or nothing for a line whose answer is null. */
  public static void answer(
      InputStream questions, PrintWriter out, Function<byte[], @Nullable JsonNode> answers)
      throws IOException {
    var in = new BufferedInputStream(questions);
    var line = new ByteArrayOutputStream();
    for (int next = in.read(); next >= 0 || line.size() > 0; next = in.read()) {
      if (next >= 0 && next != '\n') {
        // One byte past the limit is kept, which is enough to have the line refused.
        if (line.size() <= MAX_LINE_BYTES) {
          line.write(next);
        }
        continue;
      }
      JsonNode answer = answers.apply(line.toByteArray());
      out.print(answer == null ? "" : JSON.writeValueAsString(answer) + "\n");
      line.reset();
      // A caller may wait for this answer before it asks again. Checking for errors flushes.
      if (in.available() == 0 && out.checkError()) {
        throw new IOException("cannot write the answers");
      }
    }
  }

  /**
   * Parses a line; a blank one gives a missing node.
   *
   * @throws IllegalArgumentException if it is too long or is not JSON
   */
  public static JsonNode parse(byte[] line) {
    if (line.length > MAX_LINE_BYTES) {
      throw new IllegalArgumentException("the line is over " + MAX_LINE_BYTES + " bytes");
    }
    try {
      return JSON.readTree(line);
    } catch (IOException e) {
      String cause =
          e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.toString();
      throw new IllegalArgumentException("the line is not JSON: " + cause, e);
    }
  }
}
