package dev.pmesh.cluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Reads and writes a cluster's JSON files. */
final class JsonFiles {
  private static final String NO_OBJECT = "expected one JSON object";
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private JsonFiles() {}

  static <T> T read(Path file, Class<T> type) {
    try {
      T value = MAPPER.readValue(Files.readAllBytes(file), type);
      if (value == null) {
        throw new IllegalArgumentException(file + ":1: " + NO_OBJECT);
      }
      return value;
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new IllegalArgumentException(file + line + ": " + cause(e), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a value has all that the object in a file has. */
  static boolean isPartOf(Path file, Object value) {
    JsonNode whole = MAPPER.valueToTree(value);
    return read(file, ObjectNode.class).properties().stream()
        .allMatch(key -> key.getValue().isNull() || key.getValue().equals(whole.get(key.getKey())));
  }

  static void write(Path file, Object value) {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.deleteIfExists(draft);
      Files.write(
          draft,
          MAPPER.writeValueAsBytes(value),
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String cause(JacksonException failure) {
    if (failure instanceof UnrecognizedPropertyException unknown) {
      return "unknown key '" + unknown.getPropertyName() + "'";
    }
    if (failure instanceof MismatchedInputException wrong) {
      return wrong.getPath().isEmpty()
          ? NO_OBJECT
          : "key '" + wrong.getPath().get(0).getFieldName() + "' has the wrong kind of value";
    }
    return failure.getCause() instanceof IllegalArgumentException invalid
        ? String.valueOf(invalid.getMessage())
        : failure.getOriginalMessage();
  }
}
